package dev.weir.runtime.worker;

import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.platform.MachineProbe;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.ServerId;
import dev.weir.runtime.protocol.StoreProbe;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the probes that the leader requests. Runs in the worker's event loop. */
final class Prober {
  private static final Logger LOG = LoggerFactory.getLogger(Prober.class);

  /** Each probe holds a thread, which a hung mount never releases. Others time out before this. */
  private static final int MAX_ACTIVE_PROBE_COUNT = 64;

  private record ProbeKey(String jobId, ServerId server) {}

  private final WorkerContext context;
  private final MachineProbe machine;
  private final Map<ProbeKey, Integer> activeProbeCounts = new HashMap<>();
  private long sampleNanos;
  private long sampleProcessorNanos;
  private long samplePausedNanos;

  Prober(WorkerContext context, MachineProbe machine) {
    this.context = context;
    this.machine = machine;
    var _ = measureProcessorTime();
  }

  /** Measures the time since the last call. */
  Report.ProcessorTime measureProcessorTime() {
    long previousNanos = sampleNanos;
    long previousProcessorNanos = sampleProcessorNanos;
    long previousPausedNanos = samplePausedNanos;
    sampleNanos = context.platform().scheduler().getNanos();
    sampleProcessorNanos = machine.getProcessorNanos();
    samplePausedNanos = machine.measurePausedNanos();
    long elapsedNanos = Math.max(1, sampleNanos - previousNanos);
    return new Report.ProcessorTime(
        TimeUnit.NANOSECONDS.toMillis(elapsedNanos),
        (sampleProcessorNanos - previousProcessorNanos) / (double) elapsedNanos,
        Math.min(1, (samplePausedNanos - previousPausedNanos) / (double) elapsedNanos));
  }

  ClusterStatus.WorkerUsage measureUsage() {
    return new ClusterStatus.WorkerUsage(
        machine.getUsedHeapBytes(),
        context.settings().heapBytes(),
        context.stateBackend().measureUsage());
  }

  void probeServers(Command.Probe probe) {
    for (ServerId server : probe.servers())
      probeServer(
          probe,
          server,
          hasPassed ->
              context
                  .reporter()
                  .accept(
                      new Report.ServerProbed(
                          probe.jobName(), server, probe.roundNumber(), hasPassed)));
  }

  /** Tells {@code resultHandler} whether {@code server} has passed. */
  void probeServer(Command.Probe probe, ServerId server, Consumer<Boolean> resultHandler) {
    ProbeKey key = new ProbeKey(probe.jobId(), server);
    if (activeProbeCounts.getOrDefault(key, 0) >= MAX_ACTIVE_PROBE_COUNT) {
      context.loop().scheduleEvent(CallMonitor.TIMEOUT, () -> resultHandler.accept(false));
      return;
    }
    activeProbeCounts.merge(key, 1, Integer::sum);
    Consumer<Boolean> endHandler =
        hasPassed -> {
          activeProbeCounts.computeIfPresent(key, (_, count) -> count == 1 ? null : count - 1);
          resultHandler.accept(hasPassed);
        };
    context
        .loop()
        .runBlocking(
            () -> {
              if (server.equals(ServerId.DISK)) machine.probeDirectory();
              else ServerProbe.probeServer(context.platform(), context.catalog(), probe, server);
              return true;
            },
            endHandler,
            thrown -> {
              LOG.debug("Job {} cannot reach {}", probe.jobName(), server.describeServer(), thrown);
              endHandler.accept(false);
            });
  }

  void probeStore(Command.ProbeStore probe) {
    runProbe(
        probe,
        () -> {
          var _ = StoreProbe.probeWrites(context.platform());
          return new Report.StoreProbePassed(probe.roundNumber());
        });
  }

  void probeMachine(Command.ProbeMachine probe) {
    runProbe(
        probe,
        () -> {
          String padding = "";
          switch (probe.resource()) {
            case PROCESSOR, PROCESSOR_SHARE -> machine.probeProcessor();
            case DISK -> probeDisk();
            case LINK -> padding = "0".repeat(machine.getLinkProbeByteCount());
          }
          return new Report.ProbePassed(
              probe.jobName(), probe.resource(), probe.roundNumber(), padding);
        });
  }

  /** A disk that fails at once is not slow, and a worker continues without its cache. */
  private void probeDisk() {
    try {
      machine.probeDisk();
    } catch (IOException exception) {
      LOG.debug("Cannot write to the local disk", exception);
    }
  }

  private void runProbe(Command probe, Callable<Report> action) {
    context
        .loop()
        .runBlocking(
            action,
            context.reporter(),
            thrown -> LOG.debug("A {} failed", probe.getClass().getSimpleName(), thrown));
  }
}
