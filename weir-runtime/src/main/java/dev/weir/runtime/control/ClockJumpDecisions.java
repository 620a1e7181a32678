package dev.weir.runtime.control;

import dev.weir.api.ConfigurationException;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The parsed {@link JobSettings#clockJumpDecisions}. True accepts a record, and false rejects it. A
 * key is {@code PARTITION:OFFSET}, or {@code FROM..TO}: two ISO 8601 instants that bound,
 * inclusive, the clock values of records in any partition.
 */
public final class ClockJumpDecisions {
  private static final Pattern RECORD_PATTERN =
      Pattern.compile("((?:[\\w-]+/)?)0*(\\d{1,9}):(\\d{1,18})");
  private static final Pattern RANGE_PATTERN = Pattern.compile("(\\d{4}-\\S+?)\\.\\.(\\d{4}-\\S+)");

  private record Range(long fromMillis, long toMillis, boolean isAccepted) {}

  private final Map<String, NavigableMap<Long, Boolean>> decisionsByPartition = new HashMap<>();
  private final Set<Integer> partitionNumbers = new HashSet<>();
  private final List<Range> ranges = new ArrayList<>();

  /** Ignores a malformed key, which names no record. */
  public ClockJumpDecisions(Map<String, Boolean> decisionsByKey) {
    decisionsByKey.forEach(
        (key, isAccepted) -> {
          Matcher matcher = RECORD_PATTERN.matcher(key);
          if (matcher.matches()) {
            partitionNumbers.add(Integer.valueOf(matcher.group(2)));
            decisionsByPartition
                .computeIfAbsent(matcher.group(1) + matcher.group(2), _ -> new TreeMap<>())
                .put(Long.valueOf(matcher.group(3)), isAccepted);
          } else {
            parseRange(key, isAccepted).ifPresent(ranges::add);
          }
        });
    ranges.sort(
        Comparator.comparingLong((Range range) -> range.toMillis() - range.fromMillis())
            .thenComparing(Range::isAccepted));
  }

  /** Throws {@link ConfigurationException} if {@code key} is malformed. */
  public static void checkKey(String key) {
    if (RECORD_PATTERN.matcher(key).matches() || parseRange(key, true).isPresent()) return;
    throw new ConfigurationException(
        "Invalid --on-clock-jump for %s: expected PARTITION:OFFSET, or FROM..TO with FROM <= TO, such as 2027-01-04T10:00:00Z..2027-01-04T12:00:00Z"
            .formatted(key));
  }

  /** Returns whether {@code key} names a record by its offset. */
  static boolean isRecordKey(String key) {
    return RECORD_PATTERN.matcher(key).matches();
  }

  /** Returns a text that is equal for all spellings of {@code key}. */
  public static String normalizeKey(String key) {
    Matcher matcher = RECORD_PATTERN.matcher(key);
    return matcher.matches()
        ? matcher.group(1) + matcher.group(2) + ":" + Long.parseLong(matcher.group(3))
        : parseRange(key, true)
            .map(range -> range.fromMillis() + ".." + range.toMillis())
            .orElse(key);
  }

  /** Returns the partition numbers in the decisions on single records, of whichever source. */
  public Set<Integer> getPartitionNumbers() {
    return Collections.unmodifiableSet(partitionNumbers);
  }

  /** Returns the decisions on single records of one partition, by offset. */
  public NavigableMap<Long, Boolean> getRecordDecisions(String partitionName) {
    return decisionsByPartition.getOrDefault(partitionName, Collections.emptyNavigableMap());
  }

  /** Returns the decision on a record, or else that on a range which holds {@code clockValue}. */
  public Optional<Boolean> findDecision(String partitionName, long offset, long clockValue) {
    return Optional.ofNullable(getRecordDecisions(partitionName).get(offset))
        .or(() -> findRangeDecision(clockValue));
  }

  /** Returns the decision of the shortest range that holds {@code clockValue}; a tie rejects. */
  public Optional<Boolean> findRangeDecision(long clockValue) {
    for (Range range : ranges) {
      if (range.fromMillis() <= clockValue && clockValue <= range.toMillis())
        return Optional.of(range.isAccepted());
    }
    return Optional.empty();
  }

  private static Optional<Range> parseRange(String key, boolean isAccepted) {
    Matcher matcher = RANGE_PATTERN.matcher(key);
    if (!matcher.matches()) return Optional.empty();
    try {
      long fromMillis = Instant.parse(matcher.group(1)).toEpochMilli();
      long toMillis = Instant.parse(matcher.group(2)).toEpochMilli();
      return fromMillis <= toMillis
          ? Optional.of(new Range(fromMillis, toMillis, isAccepted))
          : Optional.empty();
    } catch (DateTimeParseException _) {
      return Optional.empty();
    }
  }
}
