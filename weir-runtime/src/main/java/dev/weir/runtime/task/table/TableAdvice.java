package dev.weir.runtime.task.table;

import dev.weir.api.JobHaltedException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Adapts a connector's halt to a table. A connector advises a new job if its input has changed,
 * because it does not know whether it feeds a table.
 */
public final class TableAdvice {
  private static final Pattern NEW_JOB_ADVICE =
      Pattern.compile("([Ss])tart a new job(?: with another state directory and output)?");

  private TableAdvice() {}

  /** Returns a halt with the message of {@code failure} that advises a new {@code tableName}. */
  public static JobHaltedException replaceAdvice(String tableName, RuntimeException failure) {
    Matcher advice = NEW_JOB_ADVICE.matcher(String.valueOf(failure.getMessage()));
    return new JobHaltedException(
        advice.replaceFirst(
            match ->
                "%s the table %s a new name, so that it is read again from its start"
                    .formatted(match.group(1).equals("S") ? "Give" : "give", tableName)),
        failure);
  }
}
