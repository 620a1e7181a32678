# Required: an image built from deploy/Dockerfile.
image: ""

# Required: s3://BUCKET/PREFIX.
snapshots: ""

# The ensemble's StatefulSet and its headless Service. Weir lists each pod's name, so that it leaves a frozen server within a second.
zookeeper:
  statefulSet: zookeeper
  service: zookeeper
  replicas: 3
  port: 2281
  path: /weir
  # HOST:PORT of each server, instead of the pods' names.
  servers: []

# A Secret with the files of `weir credentials create`.
credentialsSecret: weir-credentials
# A Secret with environment variables, such as the keys of S3.
environmentSecret: ""
# An existing ServiceAccount, for example one that is bound to an IAM role.
serviceAccount: ""

coordinator:
  replicas: 2
  cpu: 1
  memory: 2Gi
  javaOptions: -Xmx1500m
  nodeSelector: {}
  tolerations: []

worker:
  replicas: 4
  cpu: 2
  memory: 8Gi
  javaOptions: ""
  diskCacheGib: 24
  # Needs Kubernetes 1.35, which labels each pod with its zone. A worker then reads Kafka replicas in that zone.
  usesZone: false
  # Further flags of `weir worker`, such as --state-memory=3g.
  flags: []
  nodeSelector: {}
  tolerations: []
