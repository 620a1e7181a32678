package dev.weir.runtime.worker;

import dev.weir.api.graph.NamedSink;
import dev.weir.api.source.PartitionPosition;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.concurrent.JobScheduler;
import dev.weir.runtime.platform.Platform;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.ServerId;
import dev.weir.runtime.protocol.StoreProbe;
import dev.weir.runtime.publish.DeliveryTimer;
import dev.weir.runtime.restore.SinkNames;
import dev.weir.runtime.task.ExecutionPlan;
import java.io.IOException;
import java.util.List;

/** Asks one remote server of a job once. Each worker asks the same, whichever tasks it has. */
final class ServerProbe {
  private ServerProbe() {}

  /** Blocks, and throws if {@code server} does not answer. The local disk passes. */
  static void probeServer(
      Platform platform, JobCatalog catalog, Command.Probe probe, ServerId server)
      throws IOException {
    if (server.equals(ServerId.DISK)) return;
    if (server.equals(ServerId.STORES)) StoreProbe.probeWrites(platform);
    // A publisher checks its epoch there.
    if (server.kind() != ServerId.Kind.SOURCE)
      platform.metadata().readEntry(JobRecord.getKey(probe.jobName()));
    try (JobCatalog.Lease lease = new JobCatalog.Lease()) {
      JobCatalog.LoadedJob job =
          catalog.withLease(lease).loadJob(probe.jobId(), probe.definitionObject(), null);
      var _ =
          JobScheduler.callWithClassLoader(
              job.classLoader(),
              () -> {
                probeConnector(job.plan().orderSources(probe.sources()), probe, server);
                return true;
              });
    }
  }

  private static void probeConnector(ExecutionPlan plan, Command.Probe probe, ServerId server)
      throws IOException {
    for (int index = 0; index < probe.sources().size(); index++) {
      if (!server.equals(ServerId.ofSource(probe.sources().get(index).name()))) continue;
      List<PartitionPosition> positions = probe.sources().get(index).listPositions();
      plan.listSources()
          .get(index)
          .source()
          .checkReachable(
              positions, partition -> probe.placement().findTask(partition, positions.size()));
    }
    for (NamedSink sink : SinkNames.listSinks(plan.getGraph(), probe.output())) {
      if (server.equals(ServerId.ofSink(sink.name()))) sink.sink().checkReachable(sink.streams());
      else if (server.equals(ServerId.ofSinkLink(sink.name())))
        sink.sink().checkReachable(sink.streams(), DeliveryTimer.WINDOW_BYTES);
    }
  }
}
