# Renewals never left an isolated node

**Found by.** Independent testing of leases at 7bd288b.

**Symptom.** With the first of three endpoints cut off from its peers, sessions and `lease keep-alive` lost their leases, while puts succeeded.

**Cause.** The refusal of a renewal is part of a successful response. The client saw a success, and neither retried nor demoted the node.

**Fix.** A retryable error of any lease fails the attempt. An attempt gets at most half of the call's timeout, and a session gives the call the rest
of its TTL, so a second node is tried in time. Each attempt has all leases of the call, and a call with some final results ends after its second
attempt, so an unavailable lease does not hold back the others.

**Cost.** A call with an unavailable lease takes two attempts, or its whole timeout if no lease is available.

**Test.** `TestRenewalLeavesNodeThatRefusesIt`.
