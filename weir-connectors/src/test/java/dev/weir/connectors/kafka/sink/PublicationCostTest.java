package dev.weir.connectors.kafka.sink;

import static dev.weir.connectors.kafka.sink.TestOutput.SHARD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.sink.ShardWriter;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import java.io.IOException;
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
}
