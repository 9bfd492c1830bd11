# Each Kubernetes pod could read the keys of all nodes

**Found by.** A review of the manual at a6f3282a.

**Symptom.** The decommission of a compromised pod revoked only one of the identities that it could read.

**Cause.** A StatefulSet has one secret for all its pods, and the manifest mounted all of it.

**Fix.** Each container mounts only its own pair, through `subPathExpr`, and `ca.crt` from a second volume. This has not run under a kubelet. The machine of a
pod still holds the whole secret, which only a StatefulSet for each node or a certificate driver would avoid.

**Cost.** The renewal of a node certificate needs a rolling restart, because the kubelet does not update such mounts.

**Test.** `TestKubernetesManifestsStartCluster`.
