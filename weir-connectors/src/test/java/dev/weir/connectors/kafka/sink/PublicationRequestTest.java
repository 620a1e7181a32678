package dev.weir.connectors.kafka.sink;

import static dev.weir.connectors.kafka.sink.TestOutput.SHARD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.sink.Shard;
import dev.weir.api.sink.ShardWriter;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.connectors.kafka.sink.TestOutput.Row;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The requests that the steps of a publication send. */
class PublicationCostTest extends TransactionLogFixture {
  @AfterEach
  void resetProxy() {
    proxy.setRefusalFilter(null);
    proxy.setProduceObserver(null);
  }

  @Test
  void newWriterSendsNoMetadataRequestDespiteRefusedVerifications() throws IOException {
    TestOutput output = createProxiedOutput(createOutput("routes", "direct"));
    try (SinkSession session = output.openSession(1)) {
      SinkTransaction transaction = output.writeCheckpoint(session, 1, 0);
      try (ShardWriter writer =
          output.createSink().openWriter(transaction.getSharedHandle().orElseThrow())) {
        var _ = proxy.takeRequestKeys();
        AtomicInteger requestCount = new AtomicInteger();
        proxy.setRefusalFilter(_ -> requestCount.incrementAndGet() <= 4);
        output.writeShards(writer, 1, 0, SHARD_COUNT);
        assertThat(requestCount).hasValue(4 + SHARD_COUNT);
        assertThat(proxy.takeRequestKeys()).doesNotContain(ApiKeys.METADATA);
      }
      transaction.commitTransaction();
    }
    output.assertPublished(1);
  }

  /** The only broker leads all partitions, of which half have rows of the open transaction. */
  @Test
  void abortsTransactionWithRequestCountThatIsIndependentOfPartitions() throws IOException {
    assertThat(countRecoveryReads(24)).isEqualTo(countRecoveryReads(2));
  }

  private static long countRecoveryReads(int partitionCount) throws IOException {
    TestOutput output = new TestOutput(proxy.getAddress(), cluster.getBootstrapServers(), "direct");
    output.flags.put("output-partitions", "" + partitionCount);
    output.prepareStreams();
    try (SinkSession session = output.openSession(1)) {
      writeSingleRows(output, session, 1, partitionCount).commitTransaction();
      writeSingleRows(output, session, 2, partitionCount / 2);
    }
    var _ = proxy.takeRequestKeys();
    output.openSession(1).close();
    return proxy.takeRequestKeys().stream()
        .filter(List.of(ApiKeys.LIST_OFFSETS, ApiKeys.FETCH)::contains)
        .count();
  }

  private static SinkTransaction writeSingleRows(
      TestOutput output, SinkSession session, long checkpoint, int shardCount) throws IOException {
    Map<Shard, Long> rowCounts = new HashMap<>();
    for (int index = 0; index < shardCount; index++) rowCounts.put(new Shard("rows", index), 1L);
    SinkTransaction transaction =
        session.beginTransaction(TestOutput.createCommit(checkpoint), rowCounts);
    for (Shard shard : rowCounts.keySet())
      transaction.writeShard(shard, output.stageRows(checkpoint, List.of(List.of(new Row(1, "")))));
    return transaction;
  }
}
