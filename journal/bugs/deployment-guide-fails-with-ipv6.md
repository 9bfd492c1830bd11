# The deployment guide failed with IPv6 addresses

**Found by** independent testing of the deployment guide at 7bd288b.

**Symptom.** `cutline init` exited 2 with "too many colons in address".

**Cause.** Three commands appended a port or a path to a host without brackets.

**Fix.** They add brackets.

**Cost.** None.

**Tests.** `TestDeploymentGuideBracketsIPv6Hosts`.
