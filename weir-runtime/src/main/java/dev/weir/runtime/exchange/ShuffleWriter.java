package dev.weir.runtime.exchange;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.graph.Partitioning;
import dev.weir.runtime.spill.SpillStore;
import dev.weir.state.KeyGroups;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends one task's records to the tasks of one keyed stage. A record is always accepted; the task
 * stops while {@link #isBlocked}.
 *
 * <p>Invariant: while there is a backlog, the channel of its first batch is out of credit, and all
 * messages join the backlog.
 */
public final class ShuffleWriter<K, T> {

  private final Exchange exchange;
  private final SpillStore spills;
  private final int senderStage;
  private final int senderTask;
  private final int receiverStage;
  private final Function<? super T, ? extends K> keySelector;
  private final @Nullable ToLongFunction<? super T> longKeySelector;
  private final Codec<K> keyCodec;
  private final Codec<T> recordCodec;
  private final RecordPosition position;
  private final ByteArrayOutput key = new ByteArrayOutput(16);
  private final @Nullable OutputChannel[] channels;
  private final BitSet blockedTasks = new BitSet();
  private @Nullable ShuffleBacklog backlog;
  private long checkpoint;

  private static final class OutputChannel {
    final Channel channel;
    final CreditWindow window;
    @Nullable BatchWriter batch;
    int batchBytes;
    int previousLength;

    OutputChannel(Channel channel, CreditWindow window) {
      this.channel = channel;
      this.window = window;
    }
  }

  public ShuffleWriter(
      Exchange exchange,
      SpillStore spills,
      int senderStage,
      int senderTask,
      int receiverStage,
      Partitioning<K, T> partitioning,
      RecordPosition position,
      long firstCheckpoint) {
    this.exchange = exchange;
    this.spills = spills;
    spills.getBudget().registerBuffer();
    this.senderStage = senderStage;
    this.senderTask = senderTask;
    this.receiverStage = receiverStage;
    this.position = position;
    keySelector = partitioning.keySelector();
    longKeySelector = partitioning.findLongKeySelector().orElse(null);
    keyCodec = partitioning.keyCodec();
    recordCodec = partitioning.recordCodec();
    channels = new OutputChannel[exchange.getParallelism()];
    checkpoint = firstCheckpoint;
  }

  public void writeRecord(T record) {
    position.checkBeforeBarrier();
    long longKey = 0;
    long keyHash;
    if (longKeySelector == null) {
      key.truncateTo(0);
      keyCodec.writeValue(keySelector.apply(record), key);
      keyHash = KeyGroups.hashKey(key.getArray(), 0, key.getLength());
    } else {
      longKey = longKeySelector.applyAsLong(record);
      keyHash = KeyGroups.hashLongKey(longKey);
    }
    int receiverTask = KeyGroups.getOwnerIndex(keyHash, channels.length);
    OutputChannel channel = channels[receiverTask];
    if (channel == null) channel = openChannel(receiverTask);
    BatchWriter batch = channel.batch;
    if (batch == null) batch = startBatch(channel);
    if (longKeySelector == null) {
      batch.appendRecord(position, key, record, recordCodec);
    } else {
      batch.appendRecord(position, longKey, record, recordCodec);
    }
    if (batch.getLength() >= channel.batchBytes) finishBatch(channel);
  }

  /**
   * Sends all buffered records, with or without credit, and then the watermarks and an optional
   * barrier. They follow the backlog, if there is one.
   */
  public void sendProgress(long barrier, long watermark, long paceWatermark, boolean isUrgent) {
    for (OutputChannel channel : channels) {
      if (channel != null) finishBatch(channel);
    }
    var progress =
        new ExchangeMessage.Progress(receiverStage, barrier, watermark, paceWatermark, 0);
    if (backlog == null) {
      sendProgress(progress, isUrgent);
    } else {
      backlog.addProgress(progress, isUrgent);
    }
  }

  private void sendProgress(ExchangeMessage.Progress progress, boolean isUrgent) {
    if (progress.barrier() != ExchangeMessage.Progress.NO_BARRIER)
      checkpoint = progress.barrier() + 1;
    exchange.sendProgress(senderStage, senderTask, progress, isUrgent);
  }

  public void handleCredit(ExchangeMessage.Credit credit) {
    int receiverTask = credit.channel().receiverTask();
    OutputChannel channel = Objects.requireNonNull(channels[receiverTask]);
    channel.window.recordCredit(credit, exchange.getNanos());
    channel.batchBytes = Math.min(channel.batchBytes, channel.window.getBatchBytes());
    blockedTasks.set(receiverTask, channel.window.isExhausted());
    if (backlog != null) drainBacklog(backlog);
  }

  private void drainBacklog(ShuffleBacklog current) {
    ShuffleBacklog.QueuedBatch batch;
    while ((batch = current.peekBatch()) != null) {
      OutputChannel channel = Objects.requireNonNull(channels[batch.receiverTask()]);
      if (channel.window.isExhausted()) return;
      current.removeBatch();
      sendBatch(channel, batch.bytes(), batch.bytes().length);
    }
    backlog = null;
    current.getProgresses().forEach(queued -> sendProgress(queued.progress(), queued.isUrgent()));
  }

  public int getReceiverStage() {
    return receiverStage;
  }

  public boolean isBlocked() {
    return !blockedTasks.isEmpty();
  }

  /** Returns whether some channel has far more in flight than its window allows. */
  public boolean isOverdrawn() {
    return isBlocked()
        && blockedTasks.stream()
            .anyMatch(task -> Objects.requireNonNull(channels[task]).window.isOverdrawn());
  }

  /** Returns a channel that is out of credit, provided that {@link #isBlocked}. */
  public Channel getBlockedChannel() {
    return Objects.requireNonNull(channels[blockedTasks.nextSetBit(0)]).channel;
  }

  private OutputChannel openChannel(int receiverTask) {
    OutputChannel channel =
        new OutputChannel(
            new Channel(senderStage, senderTask, receiverStage, receiverTask),
            new CreditWindow(
                exchange.getMaxWindowBytes(receiverTask, spills.getBudget().getLimitBytes()),
                exchange.getExtraQueueTime()));
    channels[receiverTask] = channel;
    return channel;
  }

  private BatchWriter startBatch(OutputChannel channel) {
    channel.batchBytes = channel.window.getBatchBytes();
    BatchWriter batch =
        new BatchWriter(
            exchange.acquireArray(Math.min(channel.batchBytes, 4 * channel.previousLength)));
    channel.batch = batch;
    return batch;
  }

  private void finishBatch(OutputChannel channel) {
    if (channel.batch == null) return;
    BatchWriter output = channel.batch;
    channel.batch = null;
    channel.previousLength = output.getLength();
    if (backlog == null && channel.window.isFull())
      backlog = new ShuffleBacklog(spills, checkpoint);
    if (backlog == null) {
      sendBatch(channel, output.getArray(), output.getLength());
    } else {
      backlog.addBatch(channel.channel.receiverTask(), output.getArray(), output.getLength());
    }
  }

  private void sendBatch(OutputChannel channel, byte[] bytes, int length) {
    boolean requestsCredit = channel.window.recordBatch(length, exchange.getNanos());
    blockedTasks.set(channel.channel.receiverTask(), channel.window.isExhausted());
    exchange.sendBatch(
        new ExchangeMessage.Batch(
            channel.channel,
            checkpoint,
            channel.window.getSentByteCount(),
            requestsCredit,
            bytes,
            0,
            length));
  }
}
