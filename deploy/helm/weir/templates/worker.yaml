{{- $context := dict "root" . "role" "worker" -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-worker
spec:
  clusterIP: None
  selector: {{- include "weir.labels" $context | nindent 4 }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-worker
spec:
  serviceName: {{ .Release.Name }}-worker
  replicas: {{ .Values.worker.replicas }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "weir.labels" $context | nindent 6 }}
  template:
    metadata:
      labels: {{- include "weir.labels" $context | nindent 8 }}
    spec:
      {{- include "weir.pod" $context | nindent 6 }}
        - name: cache
          emptyDir: {sizeLimit: {{ add .Values.worker.diskCacheGib 2 }}Gi}
      terminationGracePeriodSeconds: 180
      containers:
        - {{- include "weir.container" $context | nindent 10 }}
            - --directory=/var/cache/weir
            - --disk-cache={{ .Values.worker.diskCacheGib }}g
            - --warm-up
            # The container's own file system is new after each restart.
            - --ready-file=/tmp/ready
            {{- if .Values.worker.usesZone }}
            - --zone=$(POD_ZONE)
            {{- end }}
            {{- range .Values.worker.flags }}
            - {{ quote . }}
            {{- end }}
          readinessProbe:
            exec: {command: [test, -e, /tmp/ready]}
            periodSeconds: 1
          lifecycle:
            preStop:
              exec:
                command:
                  - sh
                  - -c
                  - WEIR_JAVA_OPTIONS=-Xmx128m weir drain "$POD_NAME" --coordinator https://{{ .Release.Name }}:7400 --credentials /etc/weir-credentials
          volumeMounts:
            - {name: credentials, mountPath: /etc/weir-credentials, readOnly: true}
            - {name: cache, mountPath: /var/cache/weir}
---
{{ include "weir.disruptionBudget" $context }}
