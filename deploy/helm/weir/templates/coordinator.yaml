{{- $context := dict "root" . "role" "coordinator" -}}
# Clients that reach a standby learn the leader's address from it.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  clusterIP: None
  selector: {{- include "weir.labels" $context | nindent 4 }}
  ports: [{name: https, port: 7400}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-coordinator
spec:
  serviceName: {{ .Release.Name }}
  replicas: {{ .Values.coordinator.replicas }}
  podManagementPolicy: Parallel
  minReadySeconds: 5
  selector:
    matchLabels: {{- include "weir.labels" $context | nindent 6 }}
  template:
    metadata:
      labels: {{- include "weir.labels" $context | nindent 8 }}
    spec:
      {{- include "weir.pod" $context | nindent 6 }}
      terminationGracePeriodSeconds: 90
      containers:
        - {{- include "weir.container" $context | nindent 10 }}
          ports: [{name: https, containerPort: 7400}]
          readinessProbe:
            httpGet: {path: /health, port: https, scheme: HTTPS}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /health, port: https, scheme: HTTPS}
            initialDelaySeconds: 90
            timeoutSeconds: 5
          volumeMounts:
            - {name: credentials, mountPath: /etc/weir-credentials, readOnly: true}
---
{{ include "weir.disruptionBudget" $context }}
