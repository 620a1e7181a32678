package dev.weir.meter;

import dev.weir.api.Connectors;
import dev.weir.api.Durations;
import dev.weir.api.FunctionStream;
import dev.weir.api.ImportInput;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.Pipeline;
import dev.weir.api.SourceStream;
import dev.weir.api.codec.Codecs;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.KafkaOptions;
import dev.weir.api.source.Source;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The job of docs/meter-job.md.
 *
 * <pre>
 * readings -> screen =by meter=> meters -> sum =by feeder=> feeders -> alarms
 *    |          |                  |-> billing, usage
 *    +----------+------------------+-> rejected
 * </pre>
 *
 * Every decision depends only on a record, its partition's watermark and expiry limit, and the
 * earlier records of its meter, so neither timing nor parallelism can change a row.
 */
public final class MeterJob implements Job {
  private static final String MISSING_CONFIRMATION_MESSAGE =
      "The job was saved without --clock-confirmation, so one stray received_at can suppress its alarms. Run weir stop and weir resume --clock-confirmation 1m; under weir run, add --upgrade --clock-confirmation 1m after a SIGTERM. To keep the old rule, or to continue until that stop, pass --clock-confirmation 0s.";

  @Override
  public String getName() {
    return "meter";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    MeterParameters parameters = MeterParameters.parseArguments(arguments);
    Pipeline pipeline = new Pipeline(Connectors.createSinks(arguments, "output"));

    // A heartbeat is defined by its fields, whatever the name of its Avro record.
    KafkaOptions kafkaOptions = new KafkaOptions().withRecordSelection("fields");
    Source<InputRecord> input =
        Connectors.createSource(
            arguments,
            "input",
            InputRecord.createFormat(parameters.heartbeatFields()),
            kafkaOptions);
    if (!input.isBounded())
      arguments.requireAddedParameter("clock-confirmation", MISSING_CONFIRMATION_MESSAGE);
    SourceStream<InputRecord> readings =
        pipeline.readSource(
            "readings",
            input,
            EventTime.fromClock(InputRecord::receivedAt, parameters.allowedDelay())
                .withClockConfirmation(parameters.clockConfirmation())
                .withClockLimits(parameters.maxClockJump(), parameters.retention())
                .withFutureLimit(InputRecord::timestamp, ScreenFunction.MAX_FUTURE)
                .withRetention(parameters.retention())
                .withIdleTimeout(parameters.idleTimeout())
                .withMaxDrift(arguments.getSetting("max-drift", "10m", Durations::parseDuration)));

    FunctionStream<Reading> screened = readings.applyFunction("screen", new ScreenFunction());

    FunctionStream<FeederEnergy> meters =
        screened
            .partitionByLongKey(Reading::meterId, Codecs.forRecord(Reading.class))
            .declareRead("meter", registry -> new MeterRead(registry, parameters))
            .applyFunction("meters", registry -> new MeterFunction(registry, parameters));

    meters
        .sumRecords(FeederEnergy.SUMMATION)
        .partitionByLongKey(FeederEnergy::feederId, Codecs.forRecord(FeederEnergy.class))
        .<AlarmRow>applyFunction(
            "feeders", registry -> new FeederFunction(registry, parameters.feederLimits()))
        .writeAppends("alarms", AlarmRow.FORMAT, "feeder_id");

    // Off by default: deletes need a PostgreSQL privilege, and add a column to Parquet files
    // (journal/erasure.md). Turn it on before the first erasure.
    boolean isErasable = arguments.getSetting("erasable", "false", JobArguments::parseBoolean);
    meters
        .getSideOutput(BillingRow.TAG)
        .writeUpserts(
            "billing",
            isErasable ? BillingRow.ERASABLE_FORMAT : BillingRow.FORMAT,
            "meter_id",
            "period");
    meters.getSideOutput(UsageRow.TAG).writeAppends("usage", UsageRow.FORMAT, "meter_id");
    readings
        .getInvalidRecords()
        .mapRecords(RejectedRow::fromInvalidRecord)
        .unionWith(screened.getSideOutput(RejectedRow.TAG))
        .unionWith(meters.getSideOutput(RejectedRow.TAG))
        .writeAppends("rejected", RejectedRow.FORMAT);
    return pipeline;
  }

  /**
   * Names the first period whose bills are all in a state.
   *
   * @param expiredStates that field of the job's status
   */
  public static Optional<String> describeExpiredBills(Map<String, Long> expiredStates) {
    return Stream.of("meters/earlier-periods", "meters/periods")
        .flatMap(name -> Stream.ofNullable(expiredStates.get(name)))
        .max(Long::compare)
        .map(
            time ->
                "An earlier release let older totals expire, so a new output has %s."
                    .formatted(
                        BillingPeriod.findFirstUnexpired(time)
                            .map(period -> "every bill only from %s on".formatted(period.name()))
                            .orElse("only each meter's latest bill")));
  }

  @Override
  public List<ImportInput<?>> listImportInputs(JobArguments arguments) {
    return MeterImport.listInputs(
        MeterParameters.parseArguments(arguments),
        arguments.getSetting("windows-cover-retention", "false", JobArguments::parseBoolean));
  }
}
