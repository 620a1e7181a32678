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

# import_history HISTORY PARALLELISM: builds the import "history".
import_history() {
  "$weir" state import meter --snapshots s3://weir/snapshots --name history --parallelism "$2" \
    --totals "$1" --windows "$1" --input "$input" --output "$output"
}

# continue_history PARALLELISM: starts the job "meter" from that import, on $input.
continue_history() {
  "$weir" submit meter --cluster "$cluster" --parallelism "$1" --input "$input" --output "$output" \
    --from-import history
  until [[ $(get_job meter '.checkpoints | length') -ge 3 ]]; do sleep 2; done
}
