package dev.weir.runtime.worker;

import dev.weir.runtime.protocol.AttemptId;
import dev.weir.runtime.protocol.AttemptMetrics;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.ServerId;
import dev.weir.runtime.protocol.ServerStall;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Finds the servers on which one attempt hangs. A call to a hung file system neither returns nor
 * fails, so each of the leader's commands counts as a call until its report. Runs in the worker's
 * event loop. See journal/bug-hung-resources.md.
 *
 * <p>Invariant: a server is reported only while both a step and a probe of it are silent. A step
 * that is merely long therefore reports nothing, and no call is aborted.
 */
final class CallMonitor {
  /** How long a step is silent before a probe, and then the probe before a report. */
  static final Duration TIMEOUT = Duration.ofSeconds(5);

  private static final long TIMEOUT_NANOS = TIMEOUT.toNanos();

  private static final long MAX_PAUSE_NANOS = Duration.ofSeconds(30).toNanos();

  private enum Step {
    RESTORE,
    BARRIER,
    CHECKPOINT,
    INPUT_CHECK,
    OUTPUT_CHECK,
    PUBLICATION
  }

  /** The steps whose progress is {@link AttemptMetrics#checkpointProgress}. */
  private static final Set<Step> TASK_STEPS =
      EnumSet.of(Step.RESTORE, Step.BARRIER, Step.CHECKPOINT);

  /** The pending steps that need one server, and its probe. */
  private static final class ServerCalls {
    final Map<Step, Long> progressNanosByStep = new EnumMap<>(Step.class);
    boolean isProbing;
    boolean hasProbeTimedOut;

    /** The start of the running probe, or else the end of the latest one. */
    long probeNanos;

    long pauseNanos;
    long readChunkCount;
  }

  private final WorkerContext context;
  private final Prober prober;
  private final Command.Deploy deployment;
  private final ToLongFunction<String> chunkCounter;
  private final Map<ServerId, ServerCalls> callsByServer = new LinkedHashMap<>();
  private long checkpointProgress;

  /** {@code chunkCounter} gives the number of chunks that a sink has taken. */
  CallMonitor(
      WorkerContext context,
      Prober prober,
      Command.Deploy deployment,
      ToLongFunction<String> chunkCounter) {
    this.chunkCounter = chunkCounter;
    this.context = context;
    this.prober = prober;
    this.deployment = deployment;
    beginStep(Step.RESTORE, List.of(ServerId.DISK));
    beginStep(Step.RESTORE, listSources());
  }

  AttemptId getAttempt() {
    return deployment.attempt();
  }

  void recordCommand(Command.AttemptCommand command) {
    switch (command) {
      case Command.Trigger _ -> {
        beginStep(Step.BARRIER, listSources());
        beginStep(Step.CHECKPOINT, List.of(ServerId.DISK));
      }
      case Command.CheckInput _ -> beginStep(Step.INPUT_CHECK, listSources());
      case Command.CheckOutput _ ->
          beginStep(
              Step.OUTPUT_CHECK,
              deployment.shape().getOutput().listSinkNames().stream()
                  .map(ServerId::ofSink)
                  .toList());
      case Command.PublicationCommand step ->
          beginStep(Step.PUBLICATION, List.of(ServerId.ofSink(step.sink())));
      default -> {}
    }
  }

  void recordReport(Report.AttemptReport report) {
    switch (report) {
      case Report.Restored _ -> endStep(Step.RESTORE);
      case Report.BarrierInjected _ -> endStep(Step.BARRIER);
      case Report.Acknowledged _ -> endStep(Step.CHECKPOINT);
      case Report.OutputChecked _ -> endStep(Step.OUTPUT_CHECK);
      case Report.InputChecked checked ->
          endStep(Step.INPUT_CHECK, ServerId.ofSource(checked.sourceName()));
      case Report.EndsFetched ends ->
          endStep(Step.INPUT_CHECK, ServerId.ofSource(ends.sourceName()));
      // Try 0 is the early opening of the session, behind which a command may be queued.
      case Report.PublicationReport step when step.tryNumber() > 0 ->
          endStep(Step.PUBLICATION, ServerId.ofSink(step.sink()));
      default -> {}
    }
  }

  private List<ServerId> listSources() {
    return deployment.sources().stream().map(source -> ServerId.ofSource(source.name())).toList();
  }

  private void beginStep(Step step, List<ServerId> servers) {
    for (ServerId server : servers)
      callsByServer
          .computeIfAbsent(server, _ -> new ServerCalls())
          .progressNanosByStep
          .putIfAbsent(step, getNanos());
  }

  private void endStep(Step step) {
    callsByServer.keySet().forEach(server -> endStep(step, server));
  }

  private void endStep(Step step, ServerId server) {
    ServerCalls calls = callsByServer.get(server);
    if (calls != null) calls.progressNanosByStep.remove(step);
  }

  /** Starts the probes that are due, and returns the stalls. Call it for each heartbeat. */
  List<ServerStall> listStalls(AttemptMetrics metrics) {
    recordProgress(metrics);
    List<ServerStall> stalls = new ArrayList<>();
    String outage = metrics.outage();
    if (outage != null
        && (context.platform().objects().findOutage().isPresent()
            || context.platform().objects().hasOverdueRead()))
      stalls.add(new ServerStall(getAttempt(), ServerId.STORES, 0, outage));
    callsByServer.forEach(
        (server, calls) -> {
          long silenceNanos =
              calls.progressNanosByStep.values().stream()
                  .mapToLong(progressNanos -> getNanos() - progressNanos)
                  .max()
                  .orElse(0);
          // An outage explains the silence of a source, and has the leader probe it.
          boolean isExplained = outage != null && server.kind() == ServerId.Kind.SOURCE;
          if (silenceNanos < TIMEOUT_NANOS || isExplained) {
            calls.hasProbeTimedOut = false;
            calls.pauseNanos = 0;
          } else if (checkProbe(server, calls)) {
            stalls.add(
                new ServerStall(
                    getAttempt(),
                    server,
                    silenceNanos,
                    "Worker %s gets no response from %s."
                        .formatted(context.settings().name(), server.describeServer())));
          }
        });
    return stalls;
  }

  /** The leader judges a write that reports its rate, because a probe may queue behind it. */
  private void recordProgress(AttemptMetrics metrics) {
    boolean haveTasksAdvanced = metrics.checkpointProgress() != checkpointProgress;
    checkpointProgress = metrics.checkpointProgress();
    callsByServer.forEach(
        (server, calls) -> {
          long chunkCount =
              server.kind() == ServerId.Kind.SINK ? chunkCounter.applyAsLong(server.name()) : 0;
          boolean hasWriteAdvanced =
              chunkCount != calls.readChunkCount
                  || metrics.deliveryNanosBySink().getOrDefault(server.name(), 0L) > 0;
          calls.readChunkCount = chunkCount;
          calls.progressNanosByStep.replaceAll(
              (step, progressNanos) ->
                  (haveTasksAdvanced && TASK_STEPS.contains(step))
                          || (hasWriteAdvanced && step == Step.PUBLICATION)
                      ? getNanos()
                      : progressNanos);
        });
  }

  /** Returns whether the probes of {@code server} time out. A quick failure is a response. */
  private boolean checkProbe(ServerId server, ServerCalls calls) {
    if (!calls.isProbing
        && (calls.pauseNanos == 0 || getNanos() - calls.probeNanos >= calls.pauseNanos)) {
      calls.isProbing = true;
      calls.probeNanos = getNanos();
      prober.probeServer(createProbe(server), server, hasPassed -> endProbe(calls, hasPassed));
    }
    return calls.hasProbeTimedOut
        || (calls.isProbing && getNanos() - calls.probeNanos >= TIMEOUT_NANOS);
  }

  private void endProbe(ServerCalls calls, boolean hasPassed) {
    calls.isProbing = false;
    calls.hasProbeTimedOut = !hasPassed && getNanos() - calls.probeNanos >= TIMEOUT_NANOS;
    calls.probeNanos = getNanos();
    calls.pauseNanos =
        calls.hasProbeTimedOut
            ? 0
            : Math.clamp(2 * calls.pauseNanos, TIMEOUT_NANOS, MAX_PAUSE_NANOS);
  }

  private Command.Probe createProbe(ServerId server) {
    return new Command.Probe(
        getAttempt().jobId(),
        deployment.jobName(),
        deployment.configuration().definitionObject(),
        deployment.sources(),
        deployment.placement(),
        deployment.shape().getOutput(),
        List.of(server),
        0);
  }

  private long getNanos() {
    return context.platform().scheduler().getNanos();
  }
}
