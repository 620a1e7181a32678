package dev.weir.runtime.exchange;

import dev.weir.runtime.exchange.ExchangeMessage.Batch;
import dev.weir.runtime.exchange.ExchangeMessage.Progress;
import dev.weir.runtime.exchange.FrameCodec.Envelope;
import dev.weir.runtime.exchange.FrameCodec.Frame;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiPredicate;

/** The next frame for each other worker of an attempt. Not thread-safe. */
final class Outboxes {
  private static final int MAX_FRAME_BYTES = 256 << 10;

  private static final class Outbox {
    List<Envelope> envelopes = new ArrayList<>();
    int byteCount;
    long sentFrameCount;
  }

  private final ExchangeLayout layout;
  private final ReceiverLimits limits;
  private final BiPredicate<String, Frame> frameSender;
  private final Exchange.Listener listener;
  private final List<Outbox> outboxes = new ArrayList<>();
  private final BitSet peersWithBarrier = new BitSet();

  /** The peers for which more than batches is waiting. */
  private final BitSet duePeers = new BitSet();

  Outboxes(
      ExchangeLayout layout,
      ReceiverLimits limits,
      BiPredicate<String, Frame> frameSender,
      Exchange.Listener listener) {
    this.layout = layout;
    this.limits = limits;
    this.frameSender = frameSender;
    this.listener = listener;
    layout.placement().workers().forEach(_ -> outboxes.add(new Outbox()));
  }

  void addMessage(int peerIndex, Envelope envelope) {
    Outbox outbox = outboxes.get(peerIndex);
    outbox.envelopes.add(envelope);
    if (envelope.message() instanceof Batch batch) {
      limits.recordBatch(peerIndex);
      outbox.byteCount += batch.length();
      if (outbox.byteCount >= MAX_FRAME_BYTES) sendFrame(peerIndex);
    } else if (envelope.message() instanceof Progress progress && progress.isBarrier()) {
      peersWithBarrier.set(peerIndex);
    } else {
      duePeers.set(peerIndex);
    }
  }

  boolean isFlushDue() {
    return !duePeers.isEmpty();
  }

  void sendBarrierFrames() {
    while (!peersWithBarrier.isEmpty()) sendFrame(peersWithBarrier.nextSetBit(0));
  }

  void sendDueFrames() {
    while (!duePeers.isEmpty()) sendFrame(duePeers.nextSetBit(0));
  }

  private void sendFrame(int peerIndex) {
    Outbox outbox = outboxes.get(peerIndex);
    Frame frame =
        new Frame(
            layout.attempt(), outbox.sentFrameCount++, limits.getOwnBytes(), outbox.envelopes);
    outbox.envelopes = new ArrayList<>();
    outbox.byteCount = 0;
    peersWithBarrier.clear(peerIndex);
    duePeers.clear(peerIndex);
    if (!frameSender.test(layout.placement().workers().get(peerIndex).instanceId(), frame))
      listener.handleFrameLoss(peerIndex, "the connection is closed");
  }
}
