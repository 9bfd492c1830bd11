# `cutline dev` with three or four regions did not become ready

**Found by** independent testing, three times on a busy machine. Not reproduced, and the cause is unknown.

**Attempt.** 70 starts on new directories, half with three regions and half with four, two clusters at a time on one CPU. Fifty were ready within 5 s. Twenty shared that CPU with
14 busy loops, and were ready within 12 s. A disk with slow fsyncs was not tried.
