# The lag alert paged for a healthy Iceberg job

**Found by** an independent test of a utility's operations.

**How it showed.** With the default commit interval of a minute, `WeirOutputLag` fired for two of three healthy jobs (`utility/lag-alert-pages-for-healthy-iceberg-job`).

**Cause.** The rule allowed for the checkpoint interval alone.

**Fix.** It adds the shortest commit interval, as the status does. `WeirSinkLag` covers the slower sinks, which paged only when their backlog was half full.

**Cost.** None.

**Test.** `promtool test rules deploy/prometheus/alerts-test.yaml`.
