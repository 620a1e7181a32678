# shellcheck shell=bash disable=SC2034,SC2154
# Source this file with a deployment's configuration file as its argument.

ZOOKEEPER_PORT=2281 ZOOKEEPER_QUORUM_PORT=2888 ZOOKEEPER_ELECTION_PORT=3888
KAFKA_PORT=9092 KAFKA_CONTROLLER_PORT=9093
MINIO_PORT=9000
HTTP_PORT=7400
BUCKET=weir
# The ZooKeeper root and the prefix in the bucket. Clusters with different names can share the servers.
CLUSTER_NAME=weir
KAFKA_CLUSTER_ID=d2Vpci1ob3N0cy1rYWZrYQ
KAFKA_HEAP=2g
KAFKA_PROPERTIES=()
# Each object is spread over MINIO_SET_SIZE hosts, of which MINIO_PARITY may be lost. The size must divide the host count.
# docs/stores.md compares the layouts. Neither value can change once MinIO has formatted its drives.
MINIO_SET_SIZE=2 MINIO_PARITY=1
# If this has 2 to 16 directories, each object is instead striped over those of one host, and no host may be lost.
MINIO_STRIPE_DIRECTORIES=()
# Flags for "weir worker".
WORKER_FLAGS=(--warm-up)

project_directory=$(readlink -f "${BASH_SOURCE[0]%/*}/../..")
weir=$project_directory/bin/weir
# shellcheck source=deploy/hosts/hosts.example.conf
. "$1"

# Prints PREFIX HOST SUFFIX for each HOST, separated by commas.
join_hosts() {
  local prefix=$1 suffix=$2 list
  shift 2
  list=$(printf -- "$prefix%s$suffix," "$@")
  echo "${list%,}"
}

# Prints the index of $host among the arguments.
find_host_index() {
  local hosts=("$@") index
  for index in "${!hosts[@]}"; do
    if [[ ${hosts[index]} == "$host" ]]; then echo "$index" && return; fi
  done
  echo "${0##*/}: HOST=$host is not one of: $*" >&2
  return 2
}

read_store_key() { { read -r access_key && read -r secret_key; } <"$STORE_KEY_FILE"; }

# The key is on stdin, so that it is not in the process list.
send_store_request() {
  curl --config - --silent --show-error --fail --aws-sigv4 aws:amz:us-east-1:s3 \
    --header x-amz-content-sha256:UNSIGNED-PAYLOAD "$@" <<<"user = \"$access_key:$secret_key\""
}

# Prints the ID by which MinIO assigns objects to sets. Any server that is up can tell it.
read_deployment_id() {
  local peer
  for peer in $(shuf -e "${MINIO_HOSTS[@]}"); do
    send_store_request --max-time 20 "http://$peer:$MINIO_PORT/minio/admin/v3/info?metrics=false" |
      grep -oP '"deploymentID":"\K[^"]+' && return
  done
  echo "${0##*/}: none of MINIO_HOSTS answers; start minio and bucket first" >&2
  return 1
}

export_store_variables() {
  local shard_counts=$((MINIO_SET_SIZE - MINIO_PARITY))+$MINIO_PARITY
  ((${#MINIO_STRIPE_DIRECTORIES[@]} == 0)) || shard_counts=1+0
  read_store_key
  WEIR_S3_ENDPOINTS=$(join_hosts http:// ":$MINIO_PORT" "${MINIO_HOSTS[@]}")
  [[ -n ${WEIR_S3_MINIO_LAYOUT:-} ]] || WEIR_S3_MINIO_LAYOUT=$(read_deployment_id):$shard_counts
  export WEIR_S3_ENDPOINTS WEIR_S3_MINIO_LAYOUT
  export AWS_ACCESS_KEY_ID=$access_key AWS_SECRET_ACCESS_KEY=$secret_key AWS_EC2_METADATA_DISABLED=true
  export WEIR_S3_ALLOW_HTTP=true # start-service configures no TLS for MinIO.
}

kafka_servers=$(join_hosts "" ":$KAFKA_PORT" "${KAFKA_HOSTS[@]}")
cluster_flags=(
  --coordinator "$(join_hosts https:// ":$HTTP_PORT" "${COORDINATOR_HOSTS[@]}")"
  --credentials "$CREDENTIALS_DIRECTORY"
)
