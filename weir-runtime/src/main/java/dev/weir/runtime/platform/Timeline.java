package dev.weir.runtime.platform;

import java.util.StringJoiner;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs one line at the end of each phase of a checkpoint, publication or recovery, and of each
 * store request. {@code deploy/hosts/summarize-timeline} reads these lines.
 *
 * <p>The logger is off by default, because it writes about 100 lines for each worker and
 * checkpoint. Turn it on to find the phase and the machine that delay a job
 * (journal/time-breakdown.md).
 */
public final class Timeline {
  private static final Logger LOG = LoggerFactory.getLogger("dev.weir.timeline");

  private Timeline() {}

  public static boolean isEnabled() {
    return LOG.isTraceEnabled();
  }

  /** Logs {@code event} and {@code fields}, which are alternating names and values. */
  public static void logEvent(String event, Object... fields) {
    if (!isEnabled()) return;
    StringJoiner line = new StringJoiner(" ").add(event);
    for (int index = 0; index < fields.length; index += 2)
      line.add(fields[index] + "=" + fields[index + 1]);
    LOG.trace("{}", line);
  }
}
