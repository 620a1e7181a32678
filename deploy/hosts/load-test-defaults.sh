# shellcheck shell=bash disable=SC2034
# The settings of run-load-test, which a configuration file can override.
# That file must also set WORKER_HOSTS, GENERATOR_HOSTS and CONTROL_HOST.

# Also the prefix of the topics.
JOB_NAME=meter
# Each meter reports every 15 s, so the default is 2 million events/s.
METER_COUNT=30000000
# The parallelism, and the number of input partitions.
TASK_COUNT=512
LOAD_FLAGS=(--dirty 0.02 --skew 0.01 --late 0.001)
JOB_FLAGS=(--checkpoint-interval 1s)

# The schedule, in ascending seconds after the start of the load. CLOSE_SECONDS and END_SECONDS must be multiples of 15.
SUBMIT_SECONDS=10
STEADY_SECONDS=90
CLOSE_SECONDS=180
SILENCE_SECONDS=(240 285 330)
STOP_SECONDS=375
RESUME_SECONDS=675
END_SECONDS=855
# The drain ends when the lag is below this value.
DRAINED_LAG_SECONDS=10
