# A change of the root never left an isolated endpoint

**Found by** the recorded promise check at a30d092.

**Symptom.** With one of three endpoints cut off from its peers, half of the changes of pins, grants and rules were refused after their whole timeout.

**Cause.** A client gives a change one attempt with its whole timeout, because only a refusal may be repeated. The node tried to prepare the change until then.

**Fix.** A node that reaches no majority of the root refuses after 2 s without a prepared change. Any other node still waits, as for an election.
The first version omitted the reads of a pin or schedule with which the permission check of a tenant begins.

**Cost.** A gRPC client without retries gets its refusal earlier while the root has lost its majority.

**Test.** `TestIsolatedNodeRefusesChangeOfRootEarly`.
