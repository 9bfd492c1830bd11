# After a suspend, the context of an expired lock stayed live

Found by independent testing of open leads at a6f3282a. It ended 9.9 s after the resumption, at the next renewal.

**Cause.** A session measured only the monotonic clock, which stops during a suspend.

**Fix.** It takes the larger age of both clocks, as bounded reads do, and checks it every 250 ms.

**Cost.** Four timer events a second for each session and lock. A forward step of the wall clock by over two thirds of the TTL can end a session.

**Test.** `TestConfirmationEndsAfterSuspend`.
