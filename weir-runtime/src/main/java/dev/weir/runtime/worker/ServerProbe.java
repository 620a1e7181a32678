package dev.weir.runtime.worker;

import dev.weir.api.graph.NamedSink;
import dev.weir.api.graph.SourceNode;
import dev.weir.api.source.PartitionPosition;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.concurrent.JobScheduler;
import dev.weir.runtime.platform.Platform;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.Resource;
import dev.weir.runtime.protocol.StoreProbe;
import dev.weir.runtime.task.ExecutionPlan;
import java.io.IOException;
import java.util.List;

/** Asks every server of a job once. Each worker asks the same, whichever tasks it has. */
final class ServerProbe {
  private ServerProbe() {}

  /** Blocks, and throws if a server does not answer. */
  static Report.ProbePassed probeServers(Platform platform, JobCatalog catalog, Command.Probe probe)
      throws IOException {
    var _ = StoreProbe.probeWrites(platform);
    var _ = platform.metadata().readEntry(JobRecord.getKey(probe.jobName()));
    try (JobCatalog.Lease lease = new JobCatalog.Lease()) {
      JobCatalog.LoadedJob job =
          catalog.withLease(lease).loadJob(probe.jobId(), probe.definitionObject(), null);
      return JobScheduler.callWithClassLoader(
          job.classLoader(),
          () -> probeConnectors(job.plan().orderSources(probe.sources()), probe));
    }
  }

  private static Report.ProbePassed probeConnectors(ExecutionPlan plan, Command.Probe probe)
      throws IOException {
    List<SourceNode<?>> sources = plan.listSources();
    for (int index = 0; index < probe.sources().size(); index++) {
      List<PartitionPosition> positions = probe.sources().get(index).listPositions();
      sources
          .get(index)
          .source()
          .checkReachable(
              positions, partition -> probe.placement().findTask(partition, positions.size()));
    }
    for (NamedSink sink : plan.getGraph().listSinks(List.of())) {
      if (!probe.skippedStreams().containsAll(sink.listStreamNames()))
        sink.sink().checkReachable(sink.streams());
    }
    return new Report.ProbePassed(probe.jobName(), Resource.SERVERS, probe.roundNumber(), "");
  }
}
