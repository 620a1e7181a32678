package dev.weir.testkit.verification;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.sink.RowFormat;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.MessageCodec;
import dev.weir.testkit.simulation.SimulatedSink;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A saved checkpoint has a part for each worker and shard, which no message could hold. */
final class ManyPartsTest {
  private static final int WORKER_COUNT = 16;
  private static final int ROW_COUNT = 144_000;

  @Test
  void dividesThePartsOfOneWriterAmongMessages() {
    CopyingCluster run = new CopyingCluster(WORKER_COUNT);
    SimulatedSink sink = run.cluster.addSink(new SimulatedSink.Settings(4096, false, 1));
    run.sink = sink;
    run.graph =
        pipeline ->
            pipeline
                .readSource("input", run.source)
                .writeAppends(
                    "rows", new RowFormat<Long>().withLong("number", number -> number), "number");
    List<Integer> partCounts = new ArrayList<>();
    run.cluster.addFrameObserver(
        (_, frame) -> {
          if (new String(frame, 0, Math.min(frame.length, 32), ISO_8859_1).contains("WriteShards"))
            partCounts.add(
                ((Command.WriteShards) MessageCodec.COMMANDS.decodeMessage(frame)).parts().size());
        });

    run.runScript(
        () -> {
          for (int partition = 0; partition < WORKER_COUNT; partition++)
            run.input.addPartition(
                CountingCluster.listEntries(
                    partition * ROW_COUNT / WORKER_COUNT,
                    (partition + 1) * ROW_COUNT / WORKER_COUNT),
                1,
                1);
          run.sleepFor(Duration.ofSeconds(1));
          run.submitJob(WORKER_COUNT);
          run.waitForStatus(
              _ ->
                  !sink.getPublications().isEmpty()
                      && CountingCluster.readRows(sink, "rows").size() >= ROW_COUNT);
        });

    assertThat(CountingCluster.readRows(sink, "rows").stream().distinct().count())
        .isEqualTo(ROW_COUNT);
    assertThat(CountingCluster.readRows(sink, "rows")).hasSize(ROW_COUNT);
    assertThat(partCounts).allMatch(count -> count <= 50_000).anyMatch(count -> count > 49_000);
  }
}
