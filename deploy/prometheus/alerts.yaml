# Example alert rules. Only the leader reports job series, so the rules aggregate over instances.
groups:
  - name: weir
    rules:
      - alert: WeirNoLeader
        expr: absent(weir_leader == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No coordinator leads. Check the coordinators and ZooKeeper.

      - alert: WeirJobHalted
        expr: max by (job_name) (weir_job_state{state="halted"}) == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.job_name }} halted. weir status names the cause."

      - alert: WeirOutputLag
        expr: max by (job_name) (weir_job_lag_seconds) > 3 * max by (job_name) (weir_job_checkpoint_interval_seconds) + min by (job_name) (weir_sink_commit_interval_seconds)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.job_name }} has input that is unpublished after three checkpoint intervals. weir status names the cause."

      # The job's lag is that of its fastest sink.
      - alert: WeirSinkLag
        expr: max by (job_name, sink) (weir_sink_lag_seconds) - 2 * max by (job_name, sink) (weir_sink_commit_interval_seconds) > on (job_name) group_left 3 * max by (job_name) (weir_job_checkpoint_interval_seconds)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The sink {{ $labels.sink }} of {{ $labels.job_name }} is down or behind. weir status names the cause."

      - alert: WeirSinkBacklog
        expr: max by (job_name, sink) (weir_sink_backlog_ratio) > 0.5
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The sink {{ $labels.sink }} of {{ $labels.job_name }} has used half of --max-sink-backlog. When it is full, all output stops."

      - alert: WeirJobDegraded
        expr: max by (job_name) (weir_job_degraded) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.job_name }} runs, but is not healthy. weir status names the cause."

      # A silent partition holds the watermark back, and adds no lag.
      - alert: WeirWatermarkBehind
        expr: time() - min by (job_name) (weir_stage_watermark_seconds and on (job_name) weir_job_state{state="running"} == 1) > 900
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.job_name }} is 15 minutes behind in event time: it has a backlog, or a partition is silent. weir_stage_watermark_seconds names the slowest one."

      - alert: WeirFrequentRestarts
        expr: delta((max by (job_name) (weir_job_epoch))[30m:1m]) > 5
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.job_name }} restarted more than 5 times in 30 minutes."

      - alert: WeirBackPressure
        expr: max by (job_name, stage) (weir_stage_back_pressured_ratio) > 0.8
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The stage after {{ $labels.stage }} of {{ $labels.job_name }} cannot keep up."

      - alert: WeirGarbageCollectionFailing
        expr: max by (job_name) (weir_job_garbage_collection_failing) == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The snapshot store keeps the garbage of {{ $labels.job_name }}. weir status --json names the cause."

      - alert: WeirNoStandby
        expr: max(weir_coordinators) < 2
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The leader has no standby.

      - alert: WeirStaleWrites
        expr: sum by (boundary) (increase(weir_stale_writes_total{boundary=~"metadata|sink"}[10m])) > 0
        labels: {severity: info}
        annotations:
          summary: "A process of an old epoch was refused at the {{ $labels.boundary }} boundary. Output is unaffected; look for pauses."
