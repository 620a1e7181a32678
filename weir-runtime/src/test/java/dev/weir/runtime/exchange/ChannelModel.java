package dev.weir.runtime.exchange;

import dev.weir.runtime.exchange.ExchangeMessage.Credit;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;

/** Senders with credit windows and one FIFO receiver, in simulated steps of a millisecond. */
final class ChannelModel {
  static final int RECORD_BYTES = 40;
  private static final Channel CHANNEL = new Channel(0, 0, 1, 0);
  private static final long NANOS_PER_MILLI = 1_000_000;

  private static final class Sender {
    final CreditWindow window = new CreditWindow(4 << 20, Duration.ZERO);
    double backlogBytes;
    int bufferedBytes;
  }

  private record Message(Sender sender, long dueMillis, int length, long end, boolean isRequest) {}

  private record Reply(Sender sender, long dueMillis, Credit credit) {}

  /** Bytes per millisecond, of all senders together. */
  double demand;

  double capacity;
  int oneWayDelayMillis = 1;
  boolean isHeld;

  private final List<Sender> senders;
  private final Queue<Message> batches = new ArrayDeque<>();
  private final Queue<Reply> credits = new ArrayDeque<>();
  private long nowMillis;
  private long queuedBytes;
  private double unusedCapacity;

  /** What one call of {@link #runFor} saw. */
  record Outcome(double bytesPerMilli, double maxDrainMillis, int creditCount) {}

  ChannelModel(int senderCount, double demand, double capacity) {
    senders = Stream.generate(Sender::new).limit(senderCount).toList();
    this.demand = demand;
    this.capacity = capacity;
  }

  Outcome runFor(int seconds) {
    long processedBytes = 0;
    long maxQueuedBytes = 0;
    int creditCount = 0;
    for (long endMillis = nowMillis + seconds * 1000L; nowMillis < endMillis; nowMillis++) {
      while (!credits.isEmpty() && credits.element().dueMillis() <= nowMillis) {
        Reply reply = credits.remove();
        reply.sender().window.recordCredit(reply.credit(), getNanos());
        creditCount++;
      }
      senders.forEach(this::sendRecords);
      maxQueuedBytes = Math.max(maxQueuedBytes, queuedBytes);
      processedBytes += processBatches();
    }
    return new Outcome(processedBytes / (seconds * 1e3), maxQueuedBytes / capacity, creditCount);
  }

  private void sendRecords(Sender sender) {
    sender.backlogBytes += demand / senders.size();
    while (sender.backlogBytes >= RECORD_BYTES && !sender.window.isExhausted()) {
      sender.backlogBytes -= RECORD_BYTES;
      sender.bufferedBytes += RECORD_BYTES;
      queuedBytes += RECORD_BYTES;
      if (sender.bufferedBytes >= sender.window.getBatchBytes()) sendBatch(sender);
    }
    if (nowMillis % 1000 == 0 && sender.bufferedBytes > 0) sendBatch(sender);
  }

  private void sendBatch(Sender sender) {
    boolean isRequest = sender.window.recordBatch(sender.bufferedBytes, getNanos());
    batches.add(
        new Message(
            sender,
            nowMillis + oneWayDelayMillis,
            sender.bufferedBytes,
            sender.window.getSentByteCount(),
            isRequest));
    sender.bufferedBytes = 0;
  }

  private long processBatches() {
    long processedBytes = 0;
    unusedCapacity += capacity;
    while (!batches.isEmpty() && batches.element().dueMillis() <= nowMillis) {
      if (batches.element().length() > unusedCapacity) return processedBytes;
      Message batch = batches.remove();
      unusedCapacity -= batch.length();
      queuedBytes -= batch.length();
      processedBytes += batch.length();
      if (!batch.isRequest()) continue;
      long residenceNanos = (nowMillis - batch.dueMillis()) * NANOS_PER_MILLI;
      Credit credit = new Credit(CHANNEL, batch.end(), isHeld, residenceNanos);
      credits.add(new Reply(batch.sender(), nowMillis + oneWayDelayMillis, credit));
    }
    unusedCapacity = 0;
    return processedBytes;
  }

  private long getNanos() {
    return nowMillis * NANOS_PER_MILLI;
  }
}
