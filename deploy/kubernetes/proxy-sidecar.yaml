# A service with `cutline proxy` as its sidecar, which starts before the service and stops after it. See docs/proxy.md.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: placement
spec:
  selector:
    matchLabels: {app: placement}
  template:
    metadata:
      labels: {app: placement}
    spec:
      enableServiceLinks: false
      # Only the user of the proxy can open its socket, so both containers run as that user.
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        - name: cutline-proxy
          image: CUTLINE_IMAGE
          restartPolicy: Always
          args: [proxy, "--listen=unix:/run/cutline/proxy.sock", "--metrics-listen=:7412", --log-format=json]
          env:
            - name: CUTLINE_ENDPOINTS
              value: cutline-0.cutline.cutline.svc:7400,cutline-1.cutline.cutline.svc:7400,cutline-2.cutline.cutline.svc:7400
            - {name: CUTLINE_TLS_CA, value: /etc/cutline/ca.crt}
            # The certificate must name the cluster: cutline certs client placement --cluster-id ID
            - {name: CUTLINE_TLS_CERT, value: /etc/cutline/client-placement.crt}
            - {name: CUTLINE_TLS_KEY, value: /etc/cutline/client-placement.key}
          ports:
            - {name: proxy-metrics, containerPort: 7412}
          # The service starts once the socket exists, even while the cluster is unavailable.
          startupProbe:
            httpGet: {path: /livez, port: proxy-metrics}
            periodSeconds: 1
            failureThreshold: 30
          livenessProbe:
            httpGet: {path: /livez, port: proxy-metrics}
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {path: /readyz, port: proxy-metrics}
            periodSeconds: 5
          resources:
            requests: {cpu: 100m, memory: 128Mi}
            limits: {memory: 1Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: cutline-socket, mountPath: /run/cutline}
            # Without subPath, an update of the secret reaches the running proxy.
            - {name: cutline-certificates, mountPath: /etc/cutline, readOnly: true}
      containers:
        - name: service
          image: SERVICE_IMAGE
          volumeMounts:
            - {name: cutline-socket, mountPath: /run/cutline}
      volumes:
        - name: cutline-socket
          emptyDir: {}
        - name: cutline-certificates
          secret: {secretName: cutline-placement, defaultMode: 0440}
