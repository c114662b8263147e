# Three nodes in three zones. See docs/operations/deployment.md.
apiVersion: v1
kind: ConfigMap
metadata:
  name: kavra-config
data:
  node.properties: |
    data.directory=/var/lib/kavra/data
    network.host=0.0.0.0
    cluster.seeds=kavra-0.kavra-nodes:10200,kavra-1.kavra-nodes:10200,kavra-2.kavra-nodes:10200
    security.directory=/etc/kavra/security
    security.https=true
    # Longer than the readiness probe takes to remove a stopping pod from the Service.
    http.stop_delay=8s
---
apiVersion: v1
kind: Service
metadata:
  name: kavra
spec:
  selector: {app: kavra}
  ports:
    - {name: https, port: 9200}
---
apiVersion: v1
kind: Service
metadata:
  name: kavra-nodes
spec:
  clusterIP: None
  # A node becomes ready only after it has reached its peers.
  publishNotReadyAddresses: true
  selector: {app: kavra}
  ports:
    - {name: transport, port: 10200}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: kavra
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: kavra}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: kavra
spec:
  serviceName: kavra-nodes
  replicas: 3
  # No node is ready without a majority, so pods must not wait for each other to start.
  podManagementPolicy: Parallel
  # With Parallel, a RollingUpdate deletes a pod while another is unready, whatever the
  # PodDisruptionBudget says. bin/kubernetes-rollout replaces the pods within that budget.
  # The null lets `kubectl apply` change an existing StatefulSet that has the default strategy.
  updateStrategy: {type: OnDelete, rollingUpdate: null}
  minReadySeconds: 10
  selector:
    matchLabels: {app: kavra}
  template:
    metadata:
      labels: {app: kavra}
    spec:
      # A stop takes at most 55 s besides http.stop_delay.
      terminationGracePeriodSeconds: 70
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: kavra}
      containers:
        - name: kavra
          image: kavra-search:0.6.0
          env:
            - name: KAVRA_NODE_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: KAVRA_NODE_ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
            - name: KAVRA_ADVERTISED_HOST
              value: $(KAVRA_NODE_NAME).kavra-nodes
            - name: KAVRA_BOOTSTRAP_NODE
              valueFrom:
                configMapKeyRef: {name: kavra-bootstrap, key: node, optional: true}
            # Without a CPU limit, the JVM would size its thread pools for the whole machine.
            - name: CPU_COUNT
              valueFrom:
                resourceFieldRef: {resource: requests.cpu}
            - name: KAVRA_JAVA_OPTS
              value: -XX:ActiveProcessorCount=$(CPU_COUNT) -XX:InitialRAMPercentage=40 -XX:+AlwaysPreTouch
          ports:
            - {name: https, containerPort: 9200}
            - {name: transport, containerPort: 10200}
          # No liveness probe: a cold, slow or cut-off node recovers without a restart.
          readinessProbe:
            httpGet: {path: /_ready, port: https, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 2
          # No CPU limit: merges can use up a quota, and the kernel then pauses searches too.
          resources:
            requests: {cpu: "4", memory: 16Gi}
            limits: {memory: 16Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/kavra}
            - {name: config, mountPath: /etc/kavra/config}
            - {name: security, mountPath: /etc/kavra/security}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: config
          configMap: {name: kavra-config}
        - name: security
          secret: {secretName: kavra-security}
        - name: tmp
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 200Gi}
