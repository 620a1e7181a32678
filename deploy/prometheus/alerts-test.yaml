# promtool test rules deploy/prometheus/alerts-test.yaml
rule_files: [alerts.yaml]
tests:
  - name: A commit interval is no lag, but a sink that is down has one.
    interval: 1m
    input_series:
      - {series: 'weir_job_checkpoint_interval_seconds{job_name="meter"}', values: 10+0x20}
      - {series: 'weir_job_lag_seconds{job_name="meter"}', values: 65+0x20}
      - {series: 'weir_sink_commit_interval_seconds{job_name="meter",sink="lake"}', values: 60+0x20}
      - {series: 'weir_sink_commit_interval_seconds{job_name="meter",sink="archive"}', values: 60+0x20}
      - {series: 'weir_sink_lag_seconds{job_name="meter",sink="lake"}', values: 65+0x20}
      - {series: 'weir_sink_lag_seconds{job_name="meter",sink="archive"}', values: 65+60x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: WeirOutputLag, exp_alerts: []}
      - eval_time: 10m
        alertname: WeirSinkLag
        exp_alerts:
          - exp_labels: {severity: page, job_name: meter, sink: archive}
            exp_annotations: {summary: The sink archive of meter is down or behind. weir status names the cause.}
