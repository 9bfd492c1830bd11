# Creates the cluster. Run it once: after the loss of all volumes, it would create an empty one.
apiVersion: batch/v1
kind: Job
metadata:
  name: cutline-init
spec:
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: init
          image: CUTLINE_IMAGE
          args: [init, --timeout=5m]
          env:
            - {name: CUTLINE_ENDPOINTS, value: "cutline-0.cutline:7400,cutline-1.cutline:7400,cutline-2.cutline:7400"}
            - {name: CUTLINE_TLS_CA, value: /etc/cutline/ca.crt}
            - {name: CUTLINE_TLS_CERT, value: /etc/cutline/client-admin.crt}
            - {name: CUTLINE_TLS_KEY, value: /etc/cutline/client-admin.key}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: certificates, mountPath: /etc/cutline, readOnly: true}
      volumes:
        - name: certificates
          secret: {secretName: cutline-admin, defaultMode: 0440}
