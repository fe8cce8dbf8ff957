# What the processes share. Point your Ingress or load balancer at this Service.
apiVersion: v1
kind: Service
metadata:
  name: quorate
  labels: {app.kubernetes.io/name: quorate}
spec:
  selector: {app.kubernetes.io/name: quorate, app.kubernetes.io/component: gateway}
  ports:
    - {name: http, port: 7400, targetPort: http}
    - {name: ssh, port: 22, targetPort: ssh}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: quorate-node
  labels: {app.kubernetes.io/name: quorate}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: quorate, app.kubernetes.io/component: node}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: quorate-control
  labels: {app.kubernetes.io/name: quorate}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: quorate, app.kubernetes.io/component: control}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: quorate-gateway
  labels: {app.kubernetes.io/name: quorate}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: quorate, app.kubernetes.io/component: gateway}
