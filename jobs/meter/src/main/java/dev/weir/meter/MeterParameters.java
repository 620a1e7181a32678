package dev.weir.meter;

import dev.weir.api.ConfigurationException;
import dev.weir.api.Durations;
import dev.weir.api.JobArguments;
import java.time.Duration;
import java.time.ZoneId;

/** The flags that affect the job's results. */
public record MeterParameters(
    ZoneId timeZone,
    Duration allowedDelay,
    Duration retention,
    Duration clockConfirmation,
    Duration maxClockJump,
    FeederLimits feederLimits) {

  public static MeterParameters parseArguments(JobArguments arguments) {
    Duration maxClockJump = arguments.getDuration("max-clock-jump", Duration.ofHours(1));
    if (maxClockJump.isZero()) {
      throw new ConfigurationException(
          "Invalid --max-clock-jump=0s: expected a positive duration, or no clock could advance");
    }
    return new MeterParameters(
        arguments.getParameter("time-zone", "Europe/London", ZoneId::of),
        arguments.getDuration("allowed-delay", Duration.ofSeconds(30)),
        arguments.getDuration("retention", Duration.ofDays(35)),
        arguments.getAddedParameter("clock-confirmation", "1m", "0s", Durations::parseDuration),
        maxClockJump,
        FeederLimits.parseArguments(arguments));
  }
}
