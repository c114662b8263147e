# Containers

Only systemd was supported. No container engine was available, so `ContainerIT` runs the entry point as local
processes. It takes the settings and variables from the manifest, and gives each start a new loopback address through the JDK's hosts file.
A graceful restart, a kill of all pods and a lost volume passed without any change to the node.

| Question | Chosen | Rejected |
|---|---|---|
| Zone | The pod's topology label. The entry point fails without it. | A StatefulSet for each zone works before Kubernetes 1.35, but the three roll out at once. An init container needs access to the API. |
| Bootstrap | A ConfigMap that the operator creates once | Always bootstrapping pod 0 would turn the loss of every volume into a healthy, empty cluster. |
| Address | The pod's DNS name | Pod addresses all change after an outage. |
| Start order | Parallel | Ordered start waits for readiness, which needs a majority. |
| Liveness probe | None | `/_ready` fails for cold and slow nodes, and a restart makes both worse. The JVM exits when it is out of memory. |
| Certificate | One, for the Service's name | Peers do not compare host names, so one for each pod would add nothing. |

`KubernetesManifestsTest` binds the manifest strictly to classes generated from the API schema. That finds unknown fields and wrong types,
but not the API server's rules about values. The Containerfile was never built.

## Rollouts

With `podManagementPolicy: Parallel`, the StatefulSet controller deletes the highest outdated pod without looking at lower ones, and a deletion ignores the disruption budget.
This was checked against the API server and controller manager of Kubernetes 1.34.3, with a script in place of the kubelet that set each pod's readiness. Pod 0 was kept unready, and then the template was changed.

| Option | Result |
|---|---|
| `RollingUpdate`, as before | Pod 2 was deleted at once, so two of three voters were down. |
| `OrderedReady` | Not run. After an outage it starts only pod 0, which is never ready without a majority. |
| `rollingUpdate.maxUnavailable: 1` | Not run. It counts every unready pod, but its feature gate is off by default from 1.35.4 to 1.36. |
| `OnDelete`, and `bin/kubernetes-rollout` evicts the pods (chosen) | Pod 0 was replaced first, and no other until it was available. The API server refused a direct eviction of pod 2. |

The first attempt failed to apply over the old manifest, because the server had filled in `rollingUpdate`. The manifest now sets that to null.
The cost is one more command for each rollout. `KubernetesManifestsTest` runs the script against a fake `kubectl`.
