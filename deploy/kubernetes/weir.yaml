# Untested: these manifests have not been applied to a cluster.
# They need the image of deploy/Dockerfile, a ZooKeeper ensemble, an S3 bucket and two secrets:
#   weir credentials create --directory credentials --host weir,zookeeper
#   kubectl create secret generic weir-credentials --from-file=credentials
#   kubectl create secret generic weir-environment --from-env-file=aws.env
apiVersion: v1
kind: ConfigMap
metadata: {name: weir}
data:
  weir.conf: |
    # The TLS port of the ensemble; docs/security.md has its settings.
    zookeeper = zookeeper:2281/weir
    snapshots = s3://example-bucket/weir
    credentials = /etc/weir-credentials
    bind-host = 0.0.0.0
---
# Clients that reach a standby learn the leader's address from it.
apiVersion: v1
kind: Service
metadata: {name: weir}
spec:
  clusterIP: None
  selector: {app: weir-coordinator}
  ports: [{name: https, port: 7400}]
---
apiVersion: v1
kind: Service
metadata: {name: weir-worker}
spec:
  clusterIP: None
  selector: {app: weir-worker}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: weir-coordinator}
spec:
  serviceName: weir
  replicas: 2
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: weir-coordinator}
  template:
    metadata:
      labels: {app: weir-coordinator}
    spec:
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: weir-coordinator}
      containers:
        - name: coordinator
          image: weir:latest
          args: [coordinator, --settings=/etc/weir/weir.conf, --name=$(POD_NAME), --advertised-host=$(POD_IP)]
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: WEIR_JAVA_OPTIONS, value: -Xmx1500m}
          envFrom: [{secretRef: {name: weir-environment}}]
          resources:
            requests: {cpu: "1", memory: 2Gi}
            limits: {memory: 2Gi}
          readinessProbe:
            httpGet: {path: /health, port: 7400, scheme: HTTPS}
          livenessProbe:
            httpGet: {path: /health, port: 7400, scheme: HTTPS}
            initialDelaySeconds: 90
            timeoutSeconds: 5
          volumeMounts:
            - {name: settings, mountPath: /etc/weir}
            - {name: credentials, mountPath: /etc/weir-credentials}
      volumes:
        - {name: settings, configMap: {name: weir}}
        - {name: credentials, secret: {secretName: weir-credentials, defaultMode: 288}} # 0440
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: weir-worker}
spec:
  serviceName: weir-worker
  replicas: 4
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: weir-worker}
  template:
    metadata:
      labels: {app: weir-worker}
    spec:
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      terminationGracePeriodSeconds: 180
      containers:
        - name: worker
          image: weir:latest
          args:
            - worker
            - --settings=/etc/weir/weir.conf
            - --name=$(POD_NAME)
            - --advertised-host=$(POD_IP)
            - --directory=/var/cache/weir
            - --disk-cache=40g
            - --warm-up
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: WEIR_JAVA_OPTIONS, value: "-XX:ActiveProcessorCount=4"}
          envFrom: [{secretRef: {name: weir-environment}}]
          resources:
            requests: {cpu: "4", memory: 16Gi}
            limits: {memory: 16Gi}
          lifecycle:
            preStop:
              exec:
                command:
                  - sh
                  - -c
                  - weir drain "$POD_NAME" --coordinator https://weir:7400 --credentials /etc/weir-credentials
          volumeMounts:
            - {name: settings, mountPath: /etc/weir}
            - {name: credentials, mountPath: /etc/weir-credentials}
            - {name: cache, mountPath: /var/cache/weir}
      volumes:
        - {name: settings, configMap: {name: weir}}
        - {name: credentials, secret: {secretName: weir-credentials, defaultMode: 288}} # 0440
        - {name: cache, emptyDir: {sizeLimit: 50Gi}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: weir-worker}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: weir-worker}
