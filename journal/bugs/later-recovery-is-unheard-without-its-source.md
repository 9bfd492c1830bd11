# Two recoveries of the root kept serving while the source of the later one was down

**Found by** independent testing of [recoveries that miss each other](recoveries-of-root-that-miss-each-other-share-epoch.md).

**Symptom.** The nodes of the earlier recovery returned on an intact network. They answered with outdated values, and acknowledged puts that the later nodes lacked.

**Cause.** They knew only the source of the later recovery. Under TLS they rejected the handshakes of its other nodes, and learned nothing from them.
Without TLS, the one node that was dialed abandoned its disk, and joined the superseded root again.

**Fix.** A rejected dialer replies with its recovery IDs, which the acceptor believes from any node certificate that is not revoked.
A node that has left keeps those IDs in its identity, and sends them in its join requests. A superseded node refuses such a request, and leaves too.

**Cost.** The nodes that have left wait until a node of the later recovery that they know returns, or until `--join` names one. They do not join through a node whose certificate they had revoked.

**Tests.** `TestEarlierRecoveryOfRootEndsWhileSourceOfLaterOneIsDown`, `transport.TestAcceptorObservesRecoveryOfDialerWhoseIDBelongsToAnotherNode`.
