# shellcheck shell=bash disable=SC2154
# The actions of run-load-test's SCHEDULE. Each runs on every host, and gets its seconds and its argument.

# These only begin a phase of the summary. The generator causes the close and the storm, and the operator destroys a host.
run_start_action() { :; }
run_steady_action() { :; }
run_close_action() { :; }
run_storm_action() { :; }
run_destroy_action() { :; }

# Runs "weir COMMAND" for the job on CONTROL_HOST, and logs its duration.
run_job_command() {
  [[ $host == "$CONTROL_HOST" ]] || return 0
  local TIMEFORMAT="weir $1 took %1R s"
  { time "$weir" "$1" "$JOB_NAME" "${cluster_flags[@]}" "${@:2}"; } 2>&1 | tee -a "$LOG_DIRECTORY/commands.txt"
}

run_savepoint_action() { run_job_command savepoint; }
run_backup_action() { run_job_command backup --to "s3://$BUCKET/$CLUSTER_NAME-backup"; }
run_upgrade_action() { run_job_command upgrade "${@:2}"; }
run_rescale_action() { run_job_command rescale --parallelism "$2"; }
run_stop_action() { run_job_command stop; }

is_lag_below() { tail -n 1 "$LOG_DIRECTORY/lag.txt" | awk -F '[ =]' -v limit="$1" '{ exit !($6 < limit) }'; }

run_drain_action() {
  [[ $host == "$CONTROL_HOST" ]] || return 0
  run_job_command resume
  until is_lag_below "$DRAINED_LAG_SECONDS" || ((EPOCHSECONDS > start_epoch_seconds + END_SECONDS)); do sleep 1; done
  if is_lag_below "$DRAINED_LAG_SECONDS"; then record_phase drained; fi
}

is_worker_in_range() { has_role worker && (($1 <= $(find_worker_index) && $(find_worker_index) < $2)); }

signal_service() { kill "-$1" "$(<"$LOG_DIRECTORY/$2.pid")"; }

# A process whose parent has exited can remain as a zombie.
is_service_running() { grep -qs '^State:\s*[^Z[:space:]]' "/proc/$(<"$LOG_DIRECTORY/$1.pid")/status"; }

end_service() {
  is_service_running "$2" || return 0
  signal_service "$1" "$2"
  while is_service_running "$2"; do sleep 0.1; done
}

# The worker with the given index falls silent during its next checkpoint, until the action "return".
run_silence_action() {
  is_worker_in_range "$2" $(($2 + 1)) || return 0
  grep -q 'timeline - snapshot_taken.* stage=2' < <(timeout 5 tail -n 0 -f "$LOG_DIRECTORY/worker.log") || true
  signal_service STOP worker
}

pause_service() {
  signal_service STOP "$1"
  sleep "$FAULT_SECONDS"
  signal_service CONT "$1"
}

# The leader is silent for FAULT_SECONDS.
run_silence-leader_action() {
  has_role coordinator || return 0
  if curl --silent --fail --output /dev/null --cacert "$CREDENTIALS_DIRECTORY/ca.pem" "https://$host:$HTTP_PORT/health/leader"; then
    pause_service coordinator
  fi
}

# The store server with the given index is silent for FAULT_SECONDS.
run_silence-store_action() { if [[ $host == "${MINIO_HOSTS[$2]}" ]]; then pause_service minio; fi; }

# The worker with the given index runs for 10 ms of every 200 ms, for FAULT_SECONDS.
run_slow_action() {
  is_worker_in_range "$2" $(($2 + 1)) || return 0
  while ((EPOCHSECONDS < start_epoch_seconds + $1 + FAULT_SECONDS)); do
    signal_service STOP worker
    sleep 0.19
    signal_service CONT worker
    sleep 0.01
  done
}

run_return_action() { if has_role worker; then signal_service CONT worker; fi; }

# The workers from the first given index up to, but without, the second one fall silent together.
run_lose_action() { if is_worker_in_range "$2" "$3"; then signal_service STOP worker; fi; }

# A rolling restart of the workers from the first given index up to, but without, the second one. They keep their disks.
run_restart_action() {
  is_worker_in_range "$2" "$3" || return 0
  local group_index=$((($(find_worker_index) - $2) / RESTART_GROUP_SIZE))
  sleep_until $(($1 + group_index * RESTART_INTERVAL_SECONDS))
  signal_service CONT worker
  end_service TERM worker
  start_nodes worker
}

# All workers and coordinators are killed, and start on empty disks.
run_wipe_action() {
  local service
  for service in coordinator worker; do
    has_role "$service" || continue
    end_service KILL "$service"
    mv "$DATA_DIRECTORY/$service" "$DATA_DIRECTORY/$service-deleted"
    rm -r "$DATA_DIRECTORY/$service-deleted" &
    start_nodes "$service"
  done
  wait
}
