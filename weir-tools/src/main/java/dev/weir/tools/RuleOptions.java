package dev.weir.tools;

import dev.weir.tools.io.ReadingDecoder;
import dev.weir.tools.verify.ClockDecisions;
import dev.weir.tools.verify.Rules;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The parameters of the meter job, with the job's defaults. */
final class RuleOptions {
  @Option(names = "--time-zone", paramLabel = "ZONE", description = "As for the job.")
  private ZoneId timeZone = ZoneId.of("Europe/London");

  @Option(
      names = "--allowed-delay",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "As for the job.")
  private Duration allowedDelay = Duration.ofSeconds(30);

  @Option(
      names = "--retention",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "As for the job.")
  private Duration retention = Duration.ofDays(35);

  @Option(
      names = "--clock-confirmation",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "As for the job.")
  private Duration clockConfirmation = Rules.DEFAULT_CLOCK_CONFIRMATION;

  @Option(
      names = "--max-clock-jump",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "As for the job.")
  private Duration maxClockJump = Duration.ofHours(1);

  @Option(
      names = "--idle-timeout",
      paramLabel = "DURATION|off",
      description =
          "As for the job. Unless it is off, the advances in commit records are replayed.")
  private String idleTimeout = "off";

  @Option(names = "--feeder-limit-w", paramLabel = "WATTS", description = "As for the job.")
  private long defaultLimitW = 2_000_000;

  @Option(names = "--feeder-limits", paramLabel = "FILE", description = "As for the job.")
  private @Nullable Path feederLimitsFile;

  @Option(
      names = "--on-clock-jump",
      split = ",",
      paramLabel = "RECORDS=accept|reject",
      description =
          "Every decision that the job was given, on PARTITION:OFFSET or on a range FROM..TO of received_at.")
  private List<String> clockJumpDecisions = new ArrayList<>();

  @Option(
      names = "--heartbeat-fields",
      split = ",",
      paramLabel = "FIELD",
      description = "As for the job.")
  private List<String> heartbeatFields = new ArrayList<>();

  ReadingDecoder createDecoder() {
    return new ReadingDecoder(
        heartbeatFields.equals(List.of("none")) ? List.of() : heartbeatFields);
  }

  /** Returns a text that is equal on all machines for equal parameters. */
  String describeRules() throws IOException {
    return List.of(
            timeZone,
            allowedDelay,
            retention,
            clockConfirmation,
            maxClockJump,
            defaultLimitW,
            new TreeMap<>(readLimits()),
            new TreeSet<>(clockJumpDecisions),
            new TreeSet<>(heartbeatFields))
        .toString();
  }

  private Map<Long, Long> readLimits() throws IOException {
    return feederLimitsFile == null ? Map.of() : ReadingDecoder.readFeederLimits(feederLimitsFile);
  }

  Rules createRules() throws IOException {
    return new Rules(
        timeZone,
        allowedDelay,
        retention,
        clockConfirmation,
        maxClockJump,
        !idleTimeout.equals("off"),
        defaultLimitW,
        readLimits(),
        new ClockDecisions(clockJumpDecisions));
  }
}
