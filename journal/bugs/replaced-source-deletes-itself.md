# `recover --replace-source` deleted its own source

**Found by** independent testing of the operator's tools at 4de92270.

**Symptom.** With two fenced replicas running, the new source deleted its data without a copy in `fenced/`, and the command exited 6. Its repetition did the same to the other replica. In one run, 61 cells lost all keys.

**Cause.** The source is no longer fenced once it sees its epoch, but starts that about 200 ms later. In between, a peer answered its notice with the membership of the replaced epoch.
That was newer than the applied membership and lacked the replica, so it counted as a removal.

**Fix.** A removal does not count while the newest known membership is of a later epoch and has the replica, whichever of the two arrives first.

**Cost.** None.

**Tests.** The scripts `fence/next_source` and `fence/unfenced_source` of `multiraft`. The reproduction, which had failed in about one of three runs, passed six.
