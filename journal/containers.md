# Containers

Only systemd was supported. No container engine or Kubernetes cluster was available, so `ContainerIT` runs the entry point as local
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
but not the API server's rules about values. The Containerfile has had no check.
