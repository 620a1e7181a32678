# shellcheck shell=bash
# Shared by the scenario scripts: a temporary directory below $TMPDIR, Kafka, MinIO behind a fault
# proxy, and cleanup. They need Linux and jq.
set -euo pipefail
module_directory=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
weir=$module_directory/../../bin/weir
directory=$(mktemp -d -t weir-scenario.XXXXXX)
cluster=${CLUSTER_PARENT:-$directory}/cluster-$$
generator_pid=

stop_scenario() {
  [[ -z $generator_pid ]] || kill "$generator_pid" 2>/dev/null || true
  "$weir" cluster stop --directory "$cluster" >/dev/null 2>&1 || true
  grep -rhE 'WARN|ERROR' "$cluster" --include='*.log' | cut -c 25-200 | sed 's/[0-9]\+/N/g' |
    sort | uniq -c | sort -rn | head -n 12 || true
  rm -f "$directory/faults"
  wait
  rm -rf "$directory" "$cluster"
}
trap stop_scenario EXIT

"$weir" --version # Builds the engine if necessary.
export WEIR_SKIP_BUILD=1
"$module_directory/run" servers --directory "$directory" &
servers_pid=$!
until [[ -s $directory/requests ]]; do
  kill -0 "$servers_pid"
  sleep 0.5
done
# shellcheck source=/dev/null
. "$directory/environment"
input=kafka://$KAFKA/readings
output=kafka://$KAFKA/results

# set_store_faults LATENCY_MS FAILED_UPLOAD_PERCENT
set_store_faults() { echo "$1 $2" >"$directory/faults"; }

get_status() { "$weir" status --cluster "$cluster" --json; }

# get_job NAME FILTER
get_job() { get_status | jq -r ".jobs[] | select(.name == \"$1\") | $2"; }

list_worker_pids() { get_status | jq -r '.workers | sort_by(.name) | .[].pid'; }

get_resident_mib() { awk '/^VmRSS/ { print int($2 / 1024) }' "/proc/$1/status"; }

get_directory_mib() { du -sm --apparent-size "$1" 2>/dev/null | cut -f 1 || true; }

wait_until_published() {
  local previous_count=-1 count
  while count=$(get_job meter .consumed_offset_count) && [[ $count != "$previous_count" ]]; do
    previous_count=$count
    sleep "$1"
  done
}

# age_state HISTORY READING_COUNT PARALLELISM: leaves a savepoint of the job "history".
age_state() {
  "$weir" submit meter --cluster "$cluster" --parallelism "$3" --name history --input "$1" \
    --output "discard://$directory/commit.json"
  while (($(get_job history .consumed_offset_count) < $2)); do
    get_job history '"aging: \(.consumed_offset_count) readings, \(.checkpoints[-1].state_byte_count) bytes"'
    sleep 15
  done
  "$weir" stop history --cluster "$cluster"
  find "$cluster/local" -type f -name 'data_*' -delete # The stopped job's cache would double the disk use.
}

# continue_aged_state PARALLELISM: starts the job "meter" from that savepoint, on $input.
continue_aged_state() {
  "$weir" submit meter --cluster "$cluster" --parallelism "$1" --replace-input --input "$input" \
    --output "$output" --from-savepoint "history:$(get_job history '.savepoints[-1]')"
  until [[ $(get_job meter '.checkpoints | length') -ge 3 ]]; do sleep 2; done
}
