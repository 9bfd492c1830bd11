# Running on Kubernetes

Only a systemd unit existed. [The manifests](../docs/kubernetes.md) had to solve four problems.

| Problem | Options | Choice |
| --- | --- | --- |
| Under TLS the HTTP port needs a client certificate, which the kubelet cannot send. | A TCP probe passes while replicas are still catching up. A plaintext port is a second listener to secure. `curl` needs a base image. | An exec probe, `cutline node probe`, with the node's certificate |
| A node must know its zone. | A StatefulSet for each zone rolls all zones at once, which loses majorities. The pod's name is a safe zone only for three pods. An init container that reads the Node needs cluster-wide RBAC. | One StatefulSet, and the label that Kubernetes copies at binding (beta in 1.35) |
| What is ready? | `/readyz` lets an update stop the next node while the last one still lags. | `/readyz?replicas`, and a headless Service that also publishes unready pods |
| Who runs `init`? | A pod or a Job that runs with every apply would create an empty cluster after the loss of all volumes. | A separate Job, run once |

## What was run

No container engine was available. etcd, kube-apiserver, the scheduler and the controller manager of 1.34.3 ran as processes, with `PodTopologyLabelsAdmission` on,
Node objects without kubelets, and the Pod Security level `restricted`.

| Step | Result |
| --- | --- |
| The commands of the guide, from `certs ca` to both applies | All objects were created, and their pods admitted. |
| Three machines in two zones | Two pods were bound. The third stayed pending, although zone a had room. |
| A machine in a third zone | It got that pod. Each pod had the label of its zone. |
| Two evictions, with all pods marked ready | The first succeeded, and the budget refused the second. |
| The build command of the Dockerfile | A static binary, which runs with an empty environment. |

`TestKubernetesManifestsStartCluster` runs the containers' commands as processes. The guide lists what was not run.
