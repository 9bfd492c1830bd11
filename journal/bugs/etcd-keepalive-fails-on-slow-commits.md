# etcd leases expired when commits took about a second

**Found by.** Independent testing of leases at 7bd288b.

**Symptom.** With disk writes delayed by 1 s, all etcd holders lost their keys, while puts and native renewals succeeded.

**Cause.** Every renewal had 750 ms, and its timeout ended the stream without a response.

**Fix.** A renewal whose outcome is unknown gets a second attempt with the default timeout, concurrently with later requests. The first attempt stays
short, so a client still leaves an isolated node within about a second; one long timeout would have lost that.

**Cost.** A slow renewal is written twice.

**Test.** `TestKeepAliveAnswersEachCellIndependently`, case `slow`.
