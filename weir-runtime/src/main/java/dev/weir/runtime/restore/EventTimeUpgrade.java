package dev.weir.runtime.restore;

import dev.weir.api.ConfigurationException;
import dev.weir.api.graph.SourceNode;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.checkpoint.OperatorSnapshot;
import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.task.ExecutionPlan;
import dev.weir.state.snapshot.StateDescriptor;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Fits the sources of a new version of a job to its saved functions, or refuses the version.
 *
 * <p>Invariant: no record reaches a function with a watermark below the function's, and no record
 * that its source treats as unexpired needs an entry that a time map has dropped.
 */
final class EventTimeUpgrade {
  private final ExecutionPlan plan;
  private final SavedClocks clocks;
  private final Map<String, SourceSnapshot> sourcesByName = new LinkedHashMap<>();

  EventTimeUpgrade(ExecutionPlan plan, SavedClocks clocks, List<SourceSnapshot> sources) {
    this.clocks = clocks;
    this.plan = plan;
    sources.forEach(source -> sourcesByName.put(source.name(), source));
  }

  /** Returns the sources, with the expiry limits that {@link #continueTimeMap} has raised. */
  List<SourceSnapshot> listSources() {
    return List.copyOf(sourcesByName.values());
  }

  /**
   * Returns the saved snapshot, or for a new function an empty one at its inputs' watermark. A
   * function of a change stream has no timers, so it falls back to an input that is read again.
   */
  OperatorSnapshot continueFunction(String name, boolean isChangeFunction) {
    OperatorSnapshot saved = clocks.findFunction(name);
    if (saved != null && isChangeFunction)
      return saved.withWatermark(
          plan.listUpstreamSources(name).stream()
              .mapToLong(source -> getSource(source).computeWatermark())
              .reduce(saved.watermark(), Math::min));
    long inputWatermark = Long.MAX_VALUE;
    for (SourceNode<?> source : plan.listUpstreamSources(name)) {
      long watermark = getSource(source).computeWatermark();
      if (saved != null && watermark < saved.watermark()) {
        throw new ConfigurationException(
            "The source %s is behind the watermark of the function %s, which it now feeds, so its records could belong to timers that have fired. Add a source with a new name, which starts at the function's watermark, or feed a function with a new name."
                .formatted(source.name(), name));
      }
      inputWatermark = Math.min(inputWatermark, watermark);
    }
    // The timers of a saved function emit with its own watermark, whatever it reads now.
    for (String upstreamName : plan.listUpstreamFunctions(name)) {
      OperatorSnapshot upstream = clocks.findFunction(upstreamName);
      if (upstream == null) continue;
      if (saved != null && upstream.watermark() < saved.watermark()) {
        throw new ConfigurationException(
            "The function %1$s is behind the watermark of the function %2$s, which it now feeds, so the records of its timers could belong to timers of %2$s that have fired. First run a version in which %1$s reads its new input without feeding %2$s, or feed a function with a new name."
                .formatted(upstreamName, name));
      }
      inputWatermark = Math.min(inputWatermark, upstream.watermark());
    }
    return saved == null ? new OperatorSnapshot(name, inputWatermark, List.of()) : saved;
  }

  /** Returns the expiry of a saved time map under {@code retentionMillis}. */
  JobShape.Expiry continueTimeMap(
      OperatorSnapshot function, String stateName, JobShape.Expiry saved, long retentionMillis) {
    long expiredTime = saved.computeExpiredTime(function.watermark());
    boolean lacksEntries =
        expiredTime > StateDescriptor.computeExpiredTime(function.watermark(), retentionMillis);
    for (SourceNode<?> source : plan.listUpstreamSources(function.name())) {
      Duration sourceRetention = source.eventTime().retention();
      if (sourceRetention != null
          && StateDescriptor.convertRetention(sourceRetention) <= retentionMillis) {
        List<PartitionState> partitions =
            getSource(source).partitions().stream()
                .map(
                    partition ->
                        partition.raiseExpiryLimit(
                            Math.max(expiredTime, saved.computeExpiredTime(partition.watermark()))))
                .toList();
        sourcesByName.put(source.name(), new SourceSnapshot(source.name(), partitions));
      } else if (lacksEntries) {
        throw new ConfigurationException(
            "The state %s of the function %s has dropped its entries up to %s, which a retention of %dms would treat as present. Keep a retention of at most %dms, or give the source %s an EventTime.withRetention of at most the new one and compare times with getExpiryLimit()."
                .formatted(
                    stateName,
                    function.name(),
                    Instant.ofEpochMilli(expiredTime),
                    retentionMillis,
                    function.watermark() - expiredTime,
                    source.name()));
      }
    }
    return new JobShape.Expiry(retentionMillis, expiredTime);
  }

  private SourceSnapshot getSource(SourceNode<?> source) {
    return Objects.requireNonNull(sourcesByName.get(source.name()));
  }
}
