# `cutline dev` with three or four regions did not become ready

**Found by** independent testing, three times on a busy machine. Not reproduced, and the cause is unknown.

**Attempt.** 70 starts on new directories, half with three regions and half with four, two clusters at a time on one CPU. Fifty were ready within 5 s. Twenty shared that CPU with
14 busy loops, and were ready within 12 s.

**Slow fsyncs.** With each fsync delayed through `strace`, all 14 starts became ready, after about 100 times the delay: 6 s at 50 ms, 30 s at 300 ms, 67 s at 700 ms and 114 s at 1.2 s.
Sixteen without a delay took under 2 s. A caller that waits a minute thus gives up from about 650 ms. That may be the cause, but the fsync times of the failed starts are unknown.
