. "$(dirname "${BASH_SOURCE[0]}")/common.sh"
job_flags=()

# Usage: check_notes EXPECTED_NOTES EVENT... Exits with 1 unless a copy of the events has those notes, or halts.
check_notes() {
  local expected=$1 actual
  shift
  printf '%s\n' "$@" >"$work_directory/events.jsonl"
  build_jar DebeziumCopyJob "$library_directory/DebeziumCopyJob.java"
  run_job copy run --input "$work_directory/events.jsonl" "${job_flags[@]}"
  actual=$(cat "$work_directory"/run.output/checkpoint-*/rows/*.jsonl 2>/dev/null | jq -sc 'INDEX([.id, .line]) | map(select(.weir_deleted | not) | .note) | sort')
  echo "expected: notes=$expected, or a halt; actual: notes=$actual exit_code=$exit_code"
  [[ $is_control == true || $exit_code != 6 ]] || exit 0
  [[ $exit_code == 0 ]] || exit 2
  [[ $actual == "$expected" ]]
}
