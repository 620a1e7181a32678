{{/* Each template takes a dict with the chart's "root" and a "role": coordinator or worker. */}}

{{- define "weir.labels" -}}
app.kubernetes.io/name: weir
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{- define "weir.zookeeper" -}}
{{- $zookeeper := .root.Values.zookeeper }}
{{- $servers := $zookeeper.servers }}
{{- if not $servers }}
{{- range until (int $zookeeper.replicas) }}
{{- $servers = append $servers (printf "%s-%d.%s:%d" $zookeeper.statefulSet . $zookeeper.service (int $zookeeper.port)) }}
{{- end }}
{{- end }}
{{- join "," $servers }}{{ $zookeeper.path }}
{{- end }}

{{- define "weir.pod" -}}
{{- $settings := get .root.Values .role -}}
automountServiceAccountToken: false
enableServiceLinks: false
{{- with .root.Values.serviceAccount }}
serviceAccountName: {{ quote . }}
{{- end }}
securityContext:
  runAsNonRoot: true
  fsGroup: 10001
  seccompProfile: {type: RuntimeDefault}
nodeSelector: {{ toJson $settings.nodeSelector }}
tolerations: {{ toJson $settings.tolerations }}
topologySpreadConstraints:
{{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
  # ScheduleAnyway lets the pods of a lost zone start in the others.
  - topologyKey: {{ . }}
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "weir.labels" $ | nindent 8 }}
{{- end }}
volumes:
  - name: credentials
    secret: {secretName: {{ quote .root.Values.credentialsSecret }}, defaultMode: 288} # 0440
{{- end }}

{{/* Ends in the list of arguments, which the caller may continue. */}}
{{- define "weir.container" -}}
{{- $settings := get .root.Values .role -}}
name: {{ .role }}
image: {{ quote .root.Values.image }}
securityContext:
  allowPrivilegeEscalation: false
  capabilities: {drop: [ALL]}
resources:
  requests: {cpu: {{ quote $settings.cpu }}, memory: {{ quote $settings.memory }}}
  limits: {memory: {{ quote $settings.memory }}}
{{- with .root.Values.environmentSecret }}
envFrom: [{secretRef: {name: {{ quote . }}}}]
{{- end }}
env:
  - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
  - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
  - {name: POD_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
  - name: WEIR_JAVA_OPTIONS
    value: {{ printf "-XX:ActiveProcessorCount=%d %s" (max 1 (int $settings.cpu)) $settings.javaOptions | trim | quote }}
args:
  - {{ .role }}
  - {{ printf "--zookeeper=%s" (include "weir.zookeeper" .) | quote }}
  - {{ printf "--snapshots=%s" .root.Values.snapshots | quote }}
  - --credentials=/etc/weir-credentials
  - --bind-host=0.0.0.0
  - --advertised-host=$(POD_IP)
  - --name=$(POD_NAME)
{{- end }}

{{- define "weir.disruptionBudget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .root.Release.Name }}-{{ .role }}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{- include "weir.labels" . | nindent 6 }}
{{- end }}
