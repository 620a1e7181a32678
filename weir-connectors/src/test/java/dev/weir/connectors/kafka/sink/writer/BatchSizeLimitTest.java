package dev.weir.connectors.kafka.sink.writer;

import static dev.weir.connectors.kafka.sink.chunk.BatchIterator.MAX_BATCH_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.connectors.kafka.sink.client.ProducerIdentity;
import dev.weir.connectors.kafka.sink.client.RetryingClient;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class BatchSizeLimitTest {
  private final BatchSizeLimit limit = new BatchSizeLimit();

  @Test
  void fallsToMinimumAfterOneTimeout() {
    limit.recordRequest(MAX_BATCH_BYTES, RetryingClient.REQUEST_TIMEOUT, false);

    assertThat(limit.getLimitBytes()).isEqualTo(16 << 10);
  }

  @Test
  void recoversAlthoughEachRowExceedsLimit() {
    int rowBytes = 100_000;
    for (int count = 0; count < 3; count++)
      limit.recordRequest(limit.getLimitBytes(), RetryingClient.REQUEST_TIMEOUT, false);
    for (int count = 0; count < 6; count++)
      limit.recordRequest(Math.max(rowBytes, limit.getLimitBytes()), Duration.ZERO, true);

    assertThat(limit.getLimitBytes()).isEqualTo(MAX_BATCH_BYTES);
  }

  /** The connections that win a slow link get fast responses while the others starve. */
  @Test
  void staysAtMinimumUntilTheRepeatedTransactionHasEnded() {
    limit.recordTransaction(createProducer(0));
    limit.recordRequest(MAX_BATCH_BYTES, RetryingClient.REQUEST_TIMEOUT, false);
    limit.recordRequest(16 << 10, Duration.ZERO, true);
    limit.recordFailedTransaction();
    for (int epoch = 0; epoch <= 1; epoch++) {
      for (int count = 0; count < 8; count++) {
        limit.recordTransaction(createProducer(epoch));
        limit.recordRequest(16 << 10, Duration.ZERO, true);
      }
      assertThat(limit.getLimitBytes()).isEqualTo(16 << 10);
    }

    limit.recordTransaction(createProducer(2));
    limit.recordRequest(16 << 10, Duration.ZERO, true);
    assertThat(limit.getLimitBytes()).isEqualTo(32 << 10);
  }

  @Test
  void risesInRepetitionAfterEachBrokerOutage() {
    for (int epoch = 0; epoch < 4; epoch += 2) {
      failWithoutResponse(epoch);
      assertThat(limit.isHeldAtMinimum(createProducer(epoch + 1))).isFalse();
      limit.recordTransaction(createProducer(epoch + 1));
      limit.recordRequest(16 << 10, Duration.ZERO, true);
      assertThat(limit.getLimitBytes()).isEqualTo(32 << 10);
    }
  }

  /** A congested link may deliver no response either. */
  @Test
  void staysAtMinimumAfterTwoFailuresWithoutResponse() {
    failWithoutResponse(0);
    failWithoutResponse(1);

    assertThat(limit.isHeldAtMinimum(createProducer(2))).isTrue();
  }

  private void failWithoutResponse(int epoch) {
    limit.recordTransaction(createProducer(epoch));
    limit.recordRequest(MAX_BATCH_BYTES, Duration.ZERO, true);
    for (int connectionIndex = 0; connectionIndex < 2; connectionIndex++) {
      limit.recordRequest(MAX_BATCH_BYTES, RetryingClient.REQUEST_TIMEOUT, false);
      limit.recordFailedTransaction();
    }
  }

  private static ProducerIdentity createProducer(int epoch) {
    return new ProducerIdentity(7, (short) epoch);
  }
}
