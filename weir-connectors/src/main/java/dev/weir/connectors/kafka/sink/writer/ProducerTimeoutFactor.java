package dev.weir.connectors.kafka.sink.writer;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Multiplies the timeouts of the stock producer, which include a request's transmission. It doubles
 * for each session that times out, until a session commits. Thread-safe.
 */
public final class ProducerTimeoutFactor {
  private static final int MAX_FACTOR = 64;

  private final AtomicInteger factor = new AtomicInteger(1);

  int getFactor() {
    return factor.get();
  }

  void recordTimeout(int usedFactor) {
    factor.set(Math.min(2 * usedFactor, MAX_FACTOR));
  }

  void recordCommit() {
    factor.set(1);
  }
}
