package dev.weir.meter;

import dev.weir.api.ConfigurationException;
import dev.weir.api.Durations;
import dev.weir.api.JobArguments;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The flags that affect the job's results. */
public record MeterParameters(
    ZoneId timeZone,
    Duration allowedDelay,
    Duration retention,
    Duration clockConfirmation,
    Duration maxClockJump,
    @Nullable Duration idleTimeout,
    FeederLimits feederLimits,
    List<String> heartbeatFields) {
  private static final String OFF = "off";
  private static final String NONE = "none";

  public static MeterParameters parseArguments(JobArguments arguments) {
    Duration maxClockJump = arguments.getDuration("max-clock-jump", Duration.ofHours(1));
    if (maxClockJump.isZero()) {
      throw new ConfigurationException(
          "Invalid --max-clock-jump=0s: expected a positive duration, or no clock could advance");
    }
    String idleTimeout =
        arguments.getAddedParameter("idle-timeout", OFF, OFF, MeterParameters::normalizeTimeout);
    return new MeterParameters(
        arguments.getParameter("time-zone", "Europe/London", ZoneId::of),
        arguments.getDuration("allowed-delay", Duration.ofSeconds(30)),
        arguments.getDuration("retention", Duration.ofDays(35)),
        arguments.getAddedParameter("clock-confirmation", "1m", "0s", Durations::parseDuration),
        maxClockJump,
        idleTimeout.equals(OFF) ? null : Durations.parseDuration(idleTimeout),
        FeederLimits.parseArguments(arguments),
        arguments.getAddedParameter(
            "heartbeat-fields",
            NONE,
            StrictHeartbeatFormat.UNDECIDED,
            MeterParameters::parseFieldNames));
  }

  private static List<String> parseFieldNames(String text) {
    if (text.equals(NONE)) return List.of();
    return Stream.of(text.split(",")).map(String::strip).distinct().sorted().toList();
  }

  private static String normalizeTimeout(String text) {
    if (text.equals(OFF)) return text;
    Duration timeout = Durations.parseDuration(text);
    if (timeout.isZero())
      throw new IllegalArgumentException("expected a positive duration, or off");
    return Durations.formatDuration(timeout);
  }
}
