# One region of Cutline with mutual TLS. See docs/kubernetes.md.
apiVersion: v1
kind: Service
metadata:
  name: cutline
spec:
  clusterIP: None
  # Nodes must reach each other, and `cutline init` must reach them, before they can be ready.
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: cutline
  ports:
    - {name: client, port: 7400}
    - {name: peer, port: 7401}
    - {name: https, port: 7402}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: cutline
spec:
  # Any two nodes of different zones can hold the majority of a cell.
  maxUnavailable: 1
  selector:
    matchLabels:
      app.kubernetes.io/name: cutline
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: cutline
spec:
  serviceName: cutline
  replicas: 3
  # No node is ready without a majority, so they cannot start in order. Updates still replace one pod at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels:
      app.kubernetes.io/name: cutline
  template:
    metadata:
      labels:
        app.kubernetes.io/name: cutline
    spec:
      automountServiceAccountToken: false
      # The variables of the Service would start with CUTLINE_, like settings.
      enableServiceLinks: false
      # SIGTERM transfers the leaderships and ends the requests within about 10 s.
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels:
              app.kubernetes.io/name: cutline
      containers:
        - name: cutline
          image: CUTLINE_IMAGE
          args: [server]
          env:
            - name: POD_NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - name: CUTLINE_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - {name: CUTLINE_REGION, value: main}
            # From 1.35 on, Kubernetes copies this label from the machine. A node without a zone refuses to start.
            - name: CUTLINE_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            # Only the nodes of `cutline init` can start without the ID.
            - name: CUTLINE_CLUSTER_ID
              valueFrom: {configMapKeyRef: {name: cutline, key: cluster-id, optional: true}}
            - {name: CUTLINE_ADVERTISE_HOST, value: $(CUTLINE_NAME).cutline.$(POD_NAMESPACE).svc}
            - {name: CUTLINE_JOIN, value: "cutline-0.cutline:7400,cutline-1.cutline:7400,cutline-2.cutline:7400"}
            - {name: CUTLINE_LISTEN, value: ":7400"}
            - {name: CUTLINE_PEER_LISTEN, value: ":7401"}
            - {name: CUTLINE_METRICS_LISTEN, value: ":7402"}
            - {name: CUTLINE_DATA_DIR, value: /var/lib/cutline/node}
            - {name: CUTLINE_TLS_CA, value: /etc/cutline/ca.crt}
            - {name: CUTLINE_TLS_CERT, value: /etc/cutline-node/node.crt}
            - {name: CUTLINE_TLS_KEY, value: /etc/cutline-node/node.key}
          ports:
            - {name: client, containerPort: 7400}
            - {name: peer, containerPort: 7401}
            - {name: https, containerPort: 7402}
          # The node derives its event loops and its memory budget from these limits.
          resources:
            limits: {cpu: "4", memory: 16Gi}
          # The HTTP port needs a client certificate, which the HTTP probes of the kubelet cannot send.
          livenessProbe:
            exec:
              command: [/cutline, node, probe, "https://127.0.0.1:7402/livez", --timeout=15s]
            periodSeconds: 20
            timeoutSeconds: 20
            failureThreshold: 3
          # A rolling update and the disruption budget must wait until the replicas of a restarted node have caught up.
          readinessProbe:
            exec:
              command: [/cutline, node, probe, "https://127.0.0.1:7402/readyz?replicas", --timeout=4s]
            periodSeconds: 5
            timeoutSeconds: 5
            failureThreshold: 2
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/cutline}
            - {name: authority, mountPath: /etc/cutline, readOnly: true}
            # The container sees only its own pair. The kubelet updates such a mount only at the start of the container.
            - {name: certificates, subPathExpr: node-$(CUTLINE_NAME).crt, mountPath: /etc/cutline-node/node.crt, readOnly: true}
            - {name: certificates, subPathExpr: node-$(CUTLINE_NAME).key, mountPath: /etc/cutline-node/node.key, readOnly: true}
      volumes:
        - name: authority
          secret: {secretName: cutline-nodes, defaultMode: 0440, items: [{key: ca.crt, path: ca.crt}]}
        - name: certificates
          secret: {secretName: cutline-nodes, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
