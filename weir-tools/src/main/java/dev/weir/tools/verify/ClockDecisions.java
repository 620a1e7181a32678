package dev.weir.tools.verify;

import dev.weir.api.ConfigurationException;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The {@code --on-clock-jump} decisions that the job was given. */
public final class ClockDecisions {
  private static final Pattern DECISION =
      Pattern.compile(
          "(?:(?<partition>[0-9]{1,9}):(?<offset>[0-9]{1,18})|(?<from>.+)\\.\\.(?<to>.+))=(?<action>accept|reject|unset)");

  /** What the operator decided about a record. */
  enum Decision {
    NONE,
    ACCEPT,
    REJECT
  }

  private record Position(int partition, long offset) {}

  /** Values of {@code received_at}. Both bounds are inclusive. */
  private record Range(long from, long to) {}

  private final Map<Position, Decision> decisionsByPosition = new HashMap<>();
  private final Map<Range, Decision> decisionsByRange = new HashMap<>();

  /** Parses the values of {@code --on-clock-jump}. */
  public ClockDecisions(List<String> values) {
    for (String value : values) {
      try {
        addDecision(value);
      } catch (IllegalArgumentException | DateTimeException | ArithmeticException exception) {
        throw new ConfigurationException(
            "Invalid --on-clock-jump=%s: expected PARTITION:OFFSET, or FROM..TO with ISO 8601 instants and FROM <= TO, followed by =accept, =reject or =unset"
                .formatted(value),
            exception);
      }
    }
  }

  Decision findRecordDecision(int partition, long offset) {
    if (decisionsByPosition.isEmpty()) return Decision.NONE;
    return decisionsByPosition.getOrDefault(new Position(partition, offset), Decision.NONE);
  }

  /** Returns the decision of the shortest range that holds {@code receivedAt}; a tie rejects. */
  Decision findRangeDecision(long receivedAt) {
    return decisionsByRange.keySet().stream()
        .filter(range -> range.from() <= receivedAt && receivedAt <= range.to())
        .min(
            Comparator.comparingLong((Range range) -> range.to() - range.from())
                .thenComparing(range -> decisionsByRange.get(range) == Decision.ACCEPT))
        .map(decisionsByRange::get)
        .orElse(Decision.NONE);
  }

  private void addDecision(String value) {
    Matcher matcher = DECISION.matcher(value);
    if (!matcher.matches()) throw new IllegalArgumentException(value);
    Decision decision =
        switch (matcher.group("action")) {
          case "accept" -> Decision.ACCEPT;
          case "reject" -> Decision.REJECT;
          default -> Decision.NONE;
        };
    if (matcher.group("partition") != null) {
      decisionsByPosition.put(
          new Position(
              Integer.parseInt(matcher.group("partition")),
              Long.parseLong(matcher.group("offset"))),
          decision);
      return;
    }
    Range range =
        new Range(
            Instant.parse(matcher.group("from")).toEpochMilli(),
            Instant.parse(matcher.group("to")).toEpochMilli());
    if (range.from() > range.to()) throw new IllegalArgumentException(value);
    if (decision == Decision.NONE) decisionsByRange.remove(range);
    else decisionsByRange.put(range, decision);
  }
}
