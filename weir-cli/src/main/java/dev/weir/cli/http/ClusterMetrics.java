package dev.weir.cli.http;

import dev.weir.cli.job.JobWatcher;
import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.control.ClusterStatus.WorkerStatus;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobStatus.CheckpointStatus;
import dev.weir.runtime.control.JobStatus.RecoveryStatus;
import dev.weir.runtime.control.JobStatus.StageStatus;
import dev.weir.runtime.control.JobStatus.WatermarkStatus;
import dev.weir.state.StateUsage;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.Locale;
import java.util.Map;

/**
 * Renders one status in the Prometheus text format. Each scrape has its own registry, so that the
 * series of a departed worker, or of a coordinator that is no longer the leader, disappear.
 */
final class ClusterMetrics {
  static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private static final double MILLIS_PER_SECOND = 1000;

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

  private ClusterMetrics() {}

  static String formatMetrics(ClusterStatus status) {
    ClusterMetrics metrics = new ClusterMetrics();
    try {
      metrics.addCluster(status);
      return metrics.registry.scrape();
    } finally {
      metrics.registry.close();
    }
  }

  private void addCluster(ClusterStatus status) {
    addGauge(
        "leader",
        Tags.empty(),
        status.isConfirmedLeader() ? 1 : 0,
        "1 on the leader while its term is confirmed, otherwise 0");
    status
        .staleWriteCounts()
        .forEach(
            (boundary, count) ->
                addCounter(
                    "stale_writes",
                    Tags.of("boundary", boundary),
                    count,
                    "Refused writes of old epochs"));
    if (!status.isLeader()) return;
    addGauge("coordinators", Tags.empty(), status.coordinators().size(), "Connected coordinators");
    addGauge("workers", Tags.empty(), status.workers().size(), "Connected workers");
    for (WorkerStatus worker : status.workers()) {
      addGauge(
          "worker_tasks",
          Tags.of("worker", worker.name()),
          worker.taskCount(),
          "Assigned task indexes");
      addUsage(worker.usage(), Tags.of("worker", worker.name()));
    }
    status.jobs().forEach(this::addJob);
  }

  private void addUsage(ClusterStatus.WorkerUsage usage, Tags tags) {
    StateUsage state = usage.state();
    addResource(tags.and("resource", "heap"), usage.heapBytes(), usage.heapLimitBytes());
    addResource(
        tags.and("resource", "state_memory"), state.memoryBytes(), state.memoryLimitBytes());
    addResource(
        tags.and("resource", "disk_cache"), state.diskCacheBytes(), state.diskCacheLimitBytes());
  }

  private void addResource(Tags tags, long usedBytes, long limitBytes) {
    addGauge("worker_used_bytes", tags, (double) usedBytes, "Used memory or disk space");
    addGauge("worker_limit_bytes", tags, (double) limitBytes, "The limit of that use");
  }

  private void addJob(JobStatus job) {
    Tags tags = Tags.of("job_name", job.name()); // Prometheus reserves the label "job".
    for (JobState state : JobState.values()) {
      Tags stateTags = tags.and("state", state.name().toLowerCase(Locale.ROOT));
      addGauge("job_state", stateTags, job.state() == state ? 1 : 0, "1 for the current state");
    }
    addGauge("job_degraded", tags, job.isDegraded() ? 1 : 0, "1 while a running job is unhealthy");
    addGauge("job_epoch", tags, (double) job.epoch(), "Rises at each restart of all tasks");
    addGauge(
        "job_saved_checkpoint",
        tags,
        (double) job.latestCheckpoint(),
        "The latest saved checkpoint");
    addGauge(
        "job_published_checkpoint",
        tags,
        (double) job.publishedCheckpoint(),
        "The latest published checkpoint");
    addGauge(
        "job_consumed_offsets",
        tags,
        (double) job.consumedOffsetCount(),
        "The sum of the saved offsets");
    addGauge(
        "job_input_records_per_second",
        tags,
        JobWatcher.getInputRate(job),
        "The rate of all sources");
    addDuration(
        "job_checkpoint_interval",
        tags,
        job.settings().checkpointIntervalMillis(),
        "The configured interval");
    addGauge(
        "job_garbage_collection_failing",
        tags,
        job.garbageCollectionFailure().isEmpty() ? 0 : 1,
        "1 if the latest garbage collection failed");
    if (job.state().isActive()) {
      addDuration("job_lag", tags, job.lagMillis(), "The age of the oldest unpublished input");
    }
    if (job.watermark() != Long.MIN_VALUE && job.watermark() != Long.MAX_VALUE) {
      addGauge(
          "job_watermark_seconds",
          tags,
          job.watermark() / MILLIS_PER_SECOND,
          "The saved job watermark, in Unix time");
    }
    if (!job.recoveries().isEmpty()) {
      RecoveryStatus recovery = job.recoveries().getLast();
      addDuration(
          "job_last_recovery",
          tags,
          recovery.durationMillis(),
          "The duration of the latest recovery");
    }
    job.sinks()
        .forEach(sink -> addSink(sink, job.state().isActive(), tags.and("sink", sink.name())));
    JobStatus.CapacityStatus capacity = job.capacity();
    if (capacity != null) {
      addGauge(
          "job_headroom_ratio",
          tags,
          capacity.headroomFraction(),
          "The unused share of the busiest worker or task");
      addGauge(
          "job_required_workers",
          tags,
          capacity.requiredWorkerCount(),
          "The number of workers that the job would load by half");
    }
    job.stages().forEach(stage -> addStage(stage, tags.and("stage", stage.name())));
    job.watermarks().forEach(watermark -> addWatermark(watermark, tags));
    if (!job.checkpoints().isEmpty()) addCheckpoint(job.checkpoints().getLast(), tags);
  }

  private void addSink(JobStatus.SinkStatus sink, boolean isActive, Tags tags) {
    addGauge(
        "sink_published_checkpoint",
        tags,
        (double) sink.publishedCheckpoint(),
        "The sink's latest checkpoint");
    addGauge(
        "sink_backlog_ratio",
        tags,
        (double) sink.backlog() / (double) sink.maxBacklog(),
        "The unpublished checkpoints, as a share of --max-sink-backlog");
    addGauge(
        "sink_failing",
        tags,
        sink.failure().isEmpty() ? 0 : 1,
        "1 if the sink's latest publication failed");
    addDuration(
        "sink_commit_interval", tags, sink.commitIntervalMillis(), "The sink's own interval, or 0");
    if (isActive)
      addDuration(
          "sink_lag", tags, sink.lagMillis(), "The age of the oldest input that the sink lacks");
  }

  private void addStage(StageStatus stage, Tags tags) {
    addCounter("stage_records", tags, stage.recordCount(), "Records received in this epoch");
    stage
        .eventCounts()
        .forEach(
            (event, count) ->
                addCounter(
                    "stage_events",
                    tags.and("event", event),
                    count,
                    "Events that the source and the functions have counted in this epoch"));
    addGauge(
        "stage_busy_ratio",
        tags,
        stage.busyFraction(),
        "The share of time in which the busiest task ran");
    addGauge(
        "stage_back_pressured_ratio",
        tags,
        stage.backPressuredFraction(),
        "The highest share of time in which a task waited for credit");
  }

  /** Leaves out a stage none of whose partitions has a clock, as in a job without event time. */
  private void addWatermark(WatermarkStatus status, Tags tags) {
    if (status.highestWatermark() == Long.MIN_VALUE) return;
    addGauge(
        "stage_watermark_seconds",
        tags.and("stage", status.stage())
            .and("source", status.source())
            .and("partition", Integer.toString(status.partition())),
        status.watermark() == Long.MIN_VALUE
            ? Double.NEGATIVE_INFINITY
            : status.watermark() / MILLIS_PER_SECOND,
        "The saved watermark, in Unix time, and the partition that holds it back");
  }

  private void addCheckpoint(CheckpointStatus checkpoint, Tags tags) {
    Map.of(
            "start_delay", checkpoint.startDelayMillis(),
            "alignment", checkpoint.alignmentMillis(),
            "pause", checkpoint.pauseMillis(),
            "upload", checkpoint.uploadMillis(),
            "save", checkpoint.saveMillis(),
            "trigger_to_save", checkpoint.triggerToSaveMillis(),
            "publish", checkpoint.publishMillis())
        .forEach(
            (phase, millis) ->
                addDuration(
                    "checkpoint_phase",
                    tags.and("phase", phase),
                    millis,
                    "The phases of the latest saved checkpoint"));
    addGauge(
        "checkpoint_state_bytes",
        tags,
        (double) checkpoint.stateByteCount(),
        "The size of the saved state");
    addGauge(
        "checkpoint_uploaded_bytes",
        tags,
        (double) checkpoint.uploadedByteCount(),
        "Bytes uploaded for the latest checkpoint");
    addGauge(
        "checkpoint_changed_bytes",
        tags,
        (double) checkpoint.changedByteCount(),
        "Uncompressed keys and values that changed in the latest checkpoint");
    addGauge(
        "checkpoint_rows",
        tags,
        (double) checkpoint.rowCount(),
        "Output rows of the latest checkpoint");
    checkpoint
        .storeRequestCounts()
        .forEach(
            (method, count) ->
                addGauge(
                    "checkpoint_store_requests",
                    tags.and("method", method),
                    (double) count,
                    "Calls to the snapshot store between the latest two checkpoints"));
  }

  /** Leaves out a negative duration, which stands for one that has not ended. */
  private void addDuration(String name, Tags tags, long millis, String description) {
    if (millis >= 0) addGauge(name + "_seconds", tags, millis / MILLIS_PER_SECOND, description);
  }

  private void addGauge(String name, Tags tags, double value, String description) {
    Gauge.builder("weir_" + name, () -> value)
        .tags(tags)
        .description(description)
        .register(registry);
  }

  private void addCounter(String name, Tags tags, long value, String description) {
    Counter.builder("weir_" + name)
        .tags(tags)
        .description(description)
        .register(registry)
        .increment((double) value);
  }
}
