package dev.weir.meter;

import dev.weir.api.ConfigurationException;
import dev.weir.api.Connectors;
import dev.weir.api.JobArguments;
import dev.weir.api.source.FieldValues;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The load limit of each feeder, in watts. */
public record FeederLimits(long defaultLimitW, Map<Long, Long> limitsByFeederId) {
  /** Keeps {@code 9 * limit} within a {@code long}. */
  private static final long MAX_LIMIT_W = 999_999_999_999_999_999L;

  private record Limit(long feederId, long limitW) {}

  long getLimitW(long feederId) {
    return limitsByFeederId.getOrDefault(feederId, defaultLimitW);
  }

  static FeederLimits parseArguments(JobArguments arguments) {
    long defaultLimitW = arguments.getLong("feeder-limit-w", 2_000_000);
    if (defaultLimitW < 0) {
      throw new ConfigurationException(
          "Invalid --feeder-limit-w=%d: expected 0 or more".formatted(defaultLimitW));
    }
    Map<Long, Long> limitsByFeederId = new HashMap<>();
    for (Limit limit :
        Connectors.readTable(arguments, "feeder-limits", new LimitFormat()).orElse(List.of())) {
      if (limitsByFeederId.put(limit.feederId(), limit.limitW()) != null) {
        throw new ConfigurationException(
            "--feeder-limits lists feeder_id=%d more than once".formatted(limit.feederId()));
      }
    }
    Optional<String> path = arguments.findSetting("feeder-limits");
    if (path.isPresent() && limitsByFeederId.isEmpty()) {
      arguments.refuseNewValue(
          "feeder-limits",
          "--feeder-limits=%s has no row, so every feeder would get --feeder-limit-w. Add the rows, or run without the flag."
              .formatted(path.get()));
    }
    return new FeederLimits(defaultLimitW, limitsByFeederId);
  }

  private static final class LimitFormat implements InputFormat<Limit> {
    @Override
    public List<String> getFieldNames() {
      return List.of("feeder_id", "limit_w");
    }

    @Override
    public Limit decodeFields(FieldValues fields) throws InvalidRecordException {
      Limit limit = new Limit(fields.getLong(0), fields.getLong(1));
      if (limit.feederId() <= 0) {
        throw new InvalidRecordException(
            "feeder_id=%d is not positive".formatted(limit.feederId()));
      }
      if (limit.limitW() < 0 || limit.limitW() > MAX_LIMIT_W) {
        throw new InvalidRecordException(
            "limit_w=%d is outside [0, %d]".formatted(limit.limitW(), MAX_LIMIT_W));
      }
      return limit;
    }
  }
}
