# shellcheck shell=bash disable=SC2154
# Writes the input that run-load-test's SCHEDULE needs: its closes, its storms and its backlog.

ROUND_SECONDS=15 WINDOW_ROUND_COUNT=60

# Prints the seconds of each entry of SCHEDULE with ACTION.
list_action_seconds() { printf '%s\n' "${SCHEDULE[@]}" | awk -v action="$1" '$2 == action { print $1 }'; }

# The backlog is written from one round after the action "stop" until the action "drain".
drain_seconds=$(list_action_seconds drain)
backlog_start_seconds=${drain_seconds:+$(($(list_action_seconds stop) + ROUND_SECONDS))}

# Prints the number of rounds that are written before SECONDS, which must not be within the backlog.
count_rounds() {
  if [[ -n $drain_seconds ]] && (($1 >= drain_seconds)); then
    echo $(((backlog_start_seconds + BACKLOG_SECONDS + $1 - drain_seconds) / ROUND_SECONDS))
  else
    echo $(($1 / ROUND_SECONDS))
  fi
}

# Prints the round that is written at SECONDS. All windows close in the round after each WINDOW_ROUND_COUNT rounds,
# so the load skips rounds at its start and after each close, to reach the next close at its time in SCHEDULE.
compute_round() {
  local close_seconds window_count=0 offset=1
  for close_seconds in $(list_action_seconds close); do
    offset=$((++window_count * WINDOW_ROUND_COUNT + 1 - $(count_rounds "$close_seconds")))
    (($1 > close_seconds)) || break
  done
  echo $((offset + $(count_rounds "$1")))
}

generate_rounds() {
  local flags=("${history_flags[@]}")
  ((HISTORY_WINDOW_COUNT > 0)) || flags=(--meters "$METER_COUNT" --partitions "$TASK_COUNT" --skew "$SKEW" --start "$START_TIME")
  # A producer has one request in flight, so with smaller batches a slow broker delays the largest partition.
  printf '%s\n' batch.size=524288 buffer.memory=268435456 >"$DATA_DIRECTORY/generator.properties"
  "$weir" generate --output "$input" --kafka-config "$DATA_DIRECTORY/generator.properties" "${flags[@]}" "${LOAD_FLAGS[@]}" "$@" >>"$LOG_DIRECTORY/generator.log" &
  echo $! >"$LOG_DIRECTORY/generator.pid"
  wait $!
}

# Writes the consecutive rounds from FIRST_SECONDS to LAST_SECONDS, which may have one storm.
generate_segment() {
  local storm_seconds storm_index=0 flags=() round_count=$(($(count_rounds "$2") - $(count_rounds "$1")))
  for storm_seconds in $(list_action_seconds storm); do
    # The span selects the returning meters, so each storm has another one.
    ((storm_seconds < $1 || storm_seconds >= $2)) || flags=(--storm-round "$(compute_round "$storm_seconds")"
      --storm-rounds $((STORM_SECONDS / ROUND_SECONDS)) --storm-span $((72 * 60 + storm_index))m)
    ((++storm_index))
  done
  sleep_until "$1"
  # The rate makes up for the start-up times of earlier segments.
  local seconds=$((start_epoch_seconds + $2 - EPOCHSECONDS))
  generate_rounds "${flags[@]}" --first-round "$(compute_round "$1")" --rounds "$round_count" \
    --rate $((METER_COUNT * round_count / (seconds > 0 ? seconds : 1))) \
    --shard "$(find_host_index "${GENERATOR_HOSTS[@]}")" --shards "${#GENERATOR_HOSTS[@]}"
}

# A segment has at most one storm, so each close ends one.
list_segment_ends() {
  local close_seconds
  for close_seconds in $(list_action_seconds close); do echo $((close_seconds + ROUND_SECONDS)); done
  [[ -z $drain_seconds ]] || printf '%s\n' "$backlog_start_seconds" "$drain_seconds"
  echo "$END_SECONDS"
}

# The segments run in sequence, so that each partition gets its rounds in order.
generate_load() {
  local first_seconds=0 last_seconds
  for last_seconds in $(list_segment_ends | sort -nu); do
    generate_segment "$first_seconds" "$last_seconds"
    first_seconds=$last_seconds
  done
}
