# One process. render fills this in for each, so that each has its own name, key, zone and volume.
apiVersion: v1
kind: Service
metadata:
  name: ${HOST}
  labels: {app.kubernetes.io/name: quorate, app.kubernetes.io/instance: ${NAME}}
spec:
  selector: {app.kubernetes.io/name: quorate, app.kubernetes.io/instance: ${NAME}}
  # Processes must reach each other in order to become ready.
  publishNotReadyAddresses: true
  ports: ${PORTS}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: ${NAME}
  labels: {app.kubernetes.io/name: quorate, app.kubernetes.io/instance: ${NAME}}
spec:
  serviceName: ${HOST}
  replicas: 1
  # Otherwise a new image would restart every process at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app.kubernetes.io/name: quorate, app.kubernetes.io/instance: ${NAME}}
  template:
    metadata:
      labels: {app.kubernetes.io/name: quorate, app.kubernetes.io/instance: ${NAME}, app.kubernetes.io/component: ${ROLE}}
    spec:
      nodeSelector: ${ZONE_SELECTOR}
      affinity:
        # Placement takes each pod for a machine of its own.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: quorate, app.kubernetes.io/component: ${ROLE}}
      # A gateway's stop.notice and stop.drain. A node takes up to a minute, and a control seconds.
      terminationGracePeriodSeconds: 690
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: ${ROLE}
          image: "${IMAGE}"
          args: [${ROLE}, --config, /etc/quorate/config.toml]
          ports: ${CONTAINER_PORTS}
          # There is no liveness probe, because a restart mends nothing that a lost quorum or a slow disk causes.
          readinessProbe: ${PROBE}
          resources:
            requests: {cpu: 500m, memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/quorate, readOnly: true}
            - {name: data, mountPath: "${ROOT}"}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: config, secret: {secretName: ${NAME}, defaultMode: 0440}}
        - {name: tmp, emptyDir: {}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: ${STORAGE}}}
