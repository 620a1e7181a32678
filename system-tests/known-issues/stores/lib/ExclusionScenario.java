import dev.weir.api.Pipeline;
import dev.weir.api.codec.Codecs;
import dev.weir.api.sink.RowFormat;
import dev.weir.runtime.control.*;
import dev.weir.testkit.simulation.*;
import java.time.Duration;
import java.util.*;
import java.util.stream.LongStream;

/** Cuts routes of two workers, and prints has_stalled for each job that stops publishing. The arguments are the scenario and --control. */
public final class ExclusionScenario {
  private static final long CUT_NANOS = Duration.ofDays(1).toNanos();

  private final EventLoop loop = new EventLoop(1, false);
  private final SimulatedCluster cluster = new SimulatedCluster(loop, new ClusterSettings(2, 2, 1, 16 << 20, 0, 64 << 20));
  private final ClusterClient client = new ClusterClient(cluster);
  private final SimulatedSource<Long> source = cluster.addSource(false);
  private final Map<String, SimulatedSink> sinksByJobName = new TreeMap<>();

  public static void main(String[] arguments) {
    new ExclusionScenario().runScenario(arguments[0], arguments.length > 1);
  }

  private void runScenario(String name, boolean isControl) {
    cluster.startNodes((definition, _) -> buildPipeline(sinksByJobName.get(definition.jobType())));
    loop.runScenario(
        () -> {
          source.addPartition(
              LongStream.range(0, 600).<LogEntry<Long>>mapToObj(LogEntry.Valid::new).toList(), Duration.ofMinutes(10).toNanos(), 600);
          sleepSeconds(15);
          if (name.equals("leader")) cutLeaderAndStore(isControl);
          else cutSinks(isControl);
          sleepSeconds(180);
          List<Integer> earlierCounts = countPublications();
          sleepSeconds(60);
          List<Integer> counts = countPublications();
          System.out.println("expected: each count rises; actual: " + earlierCounts + " and then " + counts);
          for (int index = 0; index < counts.size(); index++)
            if (counts.get(index).equals(earlierCounts.get(index))) System.out.println("has_stalled");
        });
  }

  /** The standby reaches worker1, which reaches all servers. */
  private void cutLeaderAndStore(boolean isControl) {
    submitJob("first");
    String leaderName = client.findStatus().orElseThrow().coordinators().getFirst().name();
    cluster.cutRoute(leaderName, "worker1", CUT_NANOS);
    cluster.cutRoute("worker1", leaderName, CUT_NANOS);
    if (!isControl) cluster.getService("objects").startOutage("worker0", CUT_NANOS);
  }

  /** Each job has one worker that reaches its sink. */
  private void cutSinks(boolean isControl) {
    submitJob("first");
    sinksByJobName.get("first").getService().startOutage("worker0", CUT_NANOS);
    sleepSeconds(60);
    submitJob("second");
    sinksByJobName.get("second").getService().startOutage(isControl ? "worker0" : "worker1", CUT_NANOS);
  }

  private void submitJob(String name) {
    sinksByJobName.put(name, cluster.addSink(new SimulatedSink.Settings(2, false, 1)));
    JobSubmission submission =
        new JobSubmission(name, new JobDefinition(name, null, Map.of(), "/", Map.of()), new JobSettings(2, 1000, 1, Map.of()), false, null);
    client.sendRequest(control -> control.submitJob(submission).thenApply(_ -> true), Duration.ofMinutes(1)).orElseThrow();
    sleepSeconds(5);
  }

  private Pipeline buildPipeline(SimulatedSink sink) {
    Pipeline pipeline = new Pipeline(sink);
    pipeline
        .readSource("input", source)
        .partitionByLongKey(number -> number, Codecs.LONG)
        .<Long>applyFunction("copy", _ -> (number, context) -> context.emitRecord(number))
        .writeAppends("values", new RowFormat<Long>().withLong("value", value -> value));
    return pipeline;
  }

  private List<Integer> countPublications() {
    return sinksByJobName.values().stream().map(sink -> sink.getPublications().size()).toList();
  }

  private void sleepSeconds(int seconds) {
    loop.sleepFor(Duration.ofSeconds(seconds).toNanos());
  }
}
