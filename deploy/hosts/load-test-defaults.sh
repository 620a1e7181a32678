# shellcheck shell=bash disable=SC2034
# The settings of run-load-test, which a configuration file can override.
# That file must also set WORKER_HOSTS, GENERATOR_HOSTS and CONTROL_HOST.

# Also the prefix of the topics.
JOB_NAME=meter
# Each meter reports every 15 s, so the default is 2 million events/s.
METER_COUNT=30000000
# The parallelism, and the number of input partitions.
TASK_COUNT=512
SKEW=0.01
LOAD_FLAGS=(--dirty 0.02 --late 0.001)
JOB_FLAGS=(--checkpoint-interval 1s)
# The imported windows of each meter. 3360 fill the retention.
HISTORY_WINDOW_COUNT=0
# The hosts that import them, by default WORKER_HOSTS, and further flags for "weir state import".
IMPORT_HOSTS=() IMPORT_FLAGS=()

# Each entry is "SECONDS ACTION [ARGUMENT]", in ascending seconds after the start of the load. load-test-actions.sh has the actions.
SCHEDULE=("0 start" "90 steady" "180 close" "240 silence 0" "285 silence 1" "330 silence 2" "375 stop" "500 return" "675 drain")
# The times of close, storm, stop and drain, and END_SECONDS, must be multiples of 15. A close must come 90 to 900 s of input
# after the start or the previous close, with at most one storm between them.
END_SECONDS=855
STORM_SECONDS=300
# The duration of a silent leader, a silent store server and a slow worker.
FAULT_SECONDS=18
# The input that is written between the actions "stop" and "drain", however far apart they are.
BACKLOG_SECONDS=300
# The drain ends when the lag is below this value.
DRAINED_LAG_SECONDS=10
# A rolling restart takes this many workers at a time, at this interval.
RESTART_GROUP_SIZE=8 RESTART_INTERVAL_SECONDS=30
# Workers whose hosts are destroyed during the run, and which therefore verify nothing.
DESTROYED_HOSTS=()
