package dev.weir.runtime.exchange;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.graph.Partitioning;
import dev.weir.api.internal.ClassCopies;
import dev.weir.runtime.exchange.ExchangeMessage.Batch;
import dev.weir.runtime.exchange.ExchangeMessage.Progress;
import dev.weir.runtime.spill.SpillStore;
import dev.weir.state.KeyGroups;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sends one task's records to the tasks of one keyed stage. A record is always accepted; the task
 * stops while {@link #isBlocked}.
 *
 * <p>Invariant: while there is a backlog, all messages join it.
 */
public abstract class ShuffleWriter<T> {
  private static final ClassValue<MethodHandle> COPIES =
      ClassCopies.createCopyCache(MethodHandles.lookup(), ShuffleRecordWriter.class);

  /** The ends of a shuffle, and the services of its sending task. */
  public record Sender(
      Exchange exchange,
      SpillStore spills,
      RecordPosition position,
      int stage,
      int task,
      int receiverStage,
      boolean isOrdered) {}

  private final Exchange exchange;
  private final Shuffle shuffle;
  private final SendAccount account;
  private final SpillStore spills;
  private final int senderStage;
  private final int senderTask;
  private final int receiverStage;
  private final boolean isOrdered;
  private final int input;
  private final RecordPosition position;
  private final @Nullable BatchWriter[] openBatches;
  private final BitSet openTasks = new BitSet();
  private final int[] previousLengths;
  private @Nullable ShuffleBacklog backlog;
  private long checkpoint;
  private long finishedByteCount;
  private int openByteCount;
  private int maxOpenByteCount;

  ShuffleWriter(Sender sender) {
    exchange = sender.exchange();
    spills = sender.spills();
    spills.getBudget().registerBuffer();
    senderStage = sender.stage();
    senderTask = sender.task();
    receiverStage = sender.receiverStage();
    isOrdered = sender.isOrdered();
    position = sender.position();
    shuffle = exchange.getShuffle(receiverStage);
    account = shuffle.getAccount();
    input = shuffle.findInput(senderStage, senderTask);
    openBatches = new BatchWriter[exchange.getLayout().placement().getParallelism()];
    previousLengths = new int[openBatches.length];
    checkpoint = exchange.getLayout().firstCheckpoint();
  }

  public static <K, T> ShuffleWriter<T> createWriter(
      Sender sender, Partitioning<K, T> partitioning) {
    Object selector =
        partitioning
            .findLongKeySelector()
            .map(Object.class::cast)
            .orElse(partitioning.keySelector());
    return ClassCopies.createInstance(COPIES.get(selector.getClass()), sender, partitioning);
  }

  public abstract void writeRecord(T record);

  /** Returns the batch for the owner of {@code keyHash}, with the next record begun. */
  final BatchWriter beginRecord(long keyHash) {
    position.checkBeforeBarrier();
    int receiverTask = KeyGroups.getOwnerIndex(keyHash, openBatches.length);
    BatchWriter batch = openBatches[receiverTask];
    if (batch == null) batch = openBatch(receiverTask);
    batch.beginRecord(position);
    return batch;
  }

  /** Returns the output for the record's value, which follows its key. */
  final ByteArrayOutput beginValue(BatchWriter batch) {
    if (isOrdered) batch.getOutput().writeLong(position.sequence);
    return batch.getOutput();
  }

  final void endRecord(BatchWriter batch, int keyLength) {
    openByteCount += batch.endRecord(keyLength);
    if (batch.getLength() >= BatchArrayPool.MAX_BATCH_BYTES || openByteCount >= maxOpenByteCount)
      sendFullBatch(batch);
  }

  private void sendFullBatch(BatchWriter batch) {
    sendBatches(
        batch.getLength() >= BatchArrayPool.MAX_BATCH_BYTES
            ? List.of(finishBatch(batch.getReceiverTask()))
            : finishBatches());
  }

  /**
   * Sends all buffered records, with or without credit, and then the watermarks and an optional
   * barrier. They follow the backlog, if there is one.
   */
  public void sendProgress(long barrier, long watermark, long frontier, Pace pace) {
    List<Batch> batches = finishBatches();
    Progress progress =
        new Progress(
            barrier, watermark, pace, exchange.getLayout().workerIndex(), isOrdered ? frontier : 0);
    ShuffleBacklog current = findBacklog(batches);
    if (current == null) {
      sendProgress(batches, progress);
    } else {
      batches.forEach(current::addBatch);
      current.addProgress(progress);
    }
  }

  private void sendProgress(List<Batch> batches, Progress progress) {
    if (progress.isBarrier()) checkpoint = progress.barrier() + 1;
    exchange.sendProgress(shuffle, input, batches, progress);
  }

  /** Sends as much of the backlog as the credit allows. May block for the snapshot store. */
  public void drainBacklog() {
    ShuffleBacklog current = backlog;
    if (current == null) return;
    while (current.hasBatches()) {
      if (account.isBlocked(checkpoint)) return;
      exchange.sendBatches(shuffle, input, List.of(current.removeBatch()));
    }
    backlog = null;
    current.getProgresses().forEach(progress -> sendProgress(List.of(), progress));
  }

  /** Returns whether the task must stop. It is woken up when that may have changed. */
  public boolean isBlocked() {
    return backlog != null || account.isBlocked(checkpoint);
  }

  /** Returns the channel to the task that delayed the latest credit. */
  public Channel getSlowestChannel() {
    return new Channel(senderStage, senderTask, receiverStage, account.getSlowestTask());
  }

  public long getWrittenByteCount() {
    return finishedByteCount + openByteCount;
  }

  /** Returns how many bytes the task should write at most before it checks {@link #isBlocked}. */
  public int getStepBytes() {
    return account.getTaskBufferBytes();
  }

  private BatchWriter openBatch(int receiverTask) {
    maxOpenByteCount = account.getTaskBufferBytes();
    BatchWriter batch =
        new BatchWriter(
            receiverTask,
            exchange.acquireArray(
                Math.min(BatchArrayPool.MAX_BATCH_BYTES, 2 * previousLengths[receiverTask])));
    openBatches[receiverTask] = batch;
    openTasks.set(receiverTask);
    return batch;
  }

  private List<Batch> finishBatches() {
    List<Batch> batches = new ArrayList<>(openTasks.cardinality());
    for (int task = openTasks.nextSetBit(0); task >= 0; task = openTasks.nextSetBit(task))
      batches.add(finishBatch(task));
    return batches;
  }

  private Batch finishBatch(int receiverTask) {
    BatchWriter batch = Objects.requireNonNull(openBatches[receiverTask]);
    openBatches[receiverTask] = null;
    openTasks.clear(receiverTask);
    previousLengths[receiverTask] = batch.getLength();
    openByteCount -= batch.getLength();
    finishedByteCount += batch.getLength();
    return new Batch(receiverTask, batch.getArray(), 0, batch.getLength());
  }

  private void sendBatches(List<Batch> batches) {
    ShuffleBacklog current = findBacklog(batches);
    if (current == null) {
      exchange.sendBatches(shuffle, input, batches);
    } else {
      batches.forEach(current::addBatch);
    }
  }

  /** Returns the backlog that {@code batches} must join, or null if they may be sent. */
  private @Nullable ShuffleBacklog findBacklog(List<Batch> batches) {
    if (backlog == null && !batches.isEmpty() && account.isFull(checkpoint))
      backlog = new ShuffleBacklog(spills, checkpoint);
    return backlog;
  }
}
