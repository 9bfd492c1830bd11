# The systemd unit never restarted a crashed node

Found by independent testing of the user guides at a6f3282a. A failed allocation left the node down.

**Cause.** The Go runtime exits 2 after a panic or a fatal error. That is also the code of an invalid setting, which the unit does not restart.

**Fix.** Every command ends a crash with SIGABRT, so no crash reads as invalid usage. The unit disables core dumps.

**Cost.** A crash prints all goroutines, and dumps core where the limit of the process permits that.

**Test.** `TestCrashedNodeExitsWithUnreadLog`.
