package dev.weir.tools.verify;

import dev.weir.api.ConfigurationException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The {@code --on-clock-jump} decisions that the job was given. */
public final class ClockDecisions {
  private static final Pattern RECORD_DECISION =
      Pattern.compile("([0-9]{1,9}):([0-9]{1,18})=(accept|reject)");

  /** What the operator decided about a record. */
  enum Decision {
    NONE,
    ACCEPT,
    REJECT
  }

  private record Position(int partition, long offset) {}

  private final Map<Position, Decision> decisionsByPosition = new HashMap<>();

  /** Parses the values of {@code --on-clock-jump}. */
  public ClockDecisions(List<String> values) {
    for (String value : values) {
      Matcher matcher = RECORD_DECISION.matcher(value);
      if (!matcher.matches()) {
        throw new ConfigurationException(
            "Invalid --on-clock-jump=%s: expected PARTITION:OFFSET=accept|reject".formatted(value));
      }
      decisionsByPosition.put(
          new Position(Integer.parseInt(matcher.group(1)), Long.parseLong(matcher.group(2))),
          matcher.group(3).equals("accept") ? Decision.ACCEPT : Decision.REJECT);
    }
  }

  Decision findRecordDecision(int partition, long offset) {
    if (decisionsByPosition.isEmpty()) return Decision.NONE;
    return decisionsByPosition.getOrDefault(new Position(partition, offset), Decision.NONE);
  }
}
