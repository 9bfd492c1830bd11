# `recover --timeout 1s` ran for 20 s

**Found by** independent testing of recovery, and repeated with an endpoint on which nothing listens.

**Cause.** The client raises the timeout of a recovery to 20 s, and no document said so. A node surveys twice, 2.5 s apart, and waits for the silent nodes each time.

**Decision.** The minimum stays, and the help and the reference state it. With a timeout of 1 s no recovery could succeed, and scripts that give one short timeout to all commands would stop working in a disaster.
