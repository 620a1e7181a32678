package dev.weir.runtime.exchange;

import dev.weir.runtime.exchange.ExchangeMessage.Batch;
import dev.weir.runtime.exchange.ExchangeMessage.Credit;
import dev.weir.runtime.exchange.ExchangeMessage.Progress;
import dev.weir.runtime.platform.Scheduler;
import dev.weir.runtime.protocol.AttemptId;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.WorkerAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Routes the messages of one attempt on one worker. Thread-safe. Messages to another worker wait in
 * an outbox until one is urgent or the outbox is flushed, because at scale the cost is frames, not
 * bytes.
 *
 * <p>Invariant: messages from one worker to another arrive in order and without a gap, or the
 * attempt fails.
 */
public final class Exchange {
  private static final int MAX_OUTBOX_BYTES = 256 << 10;
  private static final int MAX_WORKER_WINDOW_BYTES = 128 << 20;
  private static final int WINDOWS_PER_HEAP_LIMIT = 4;
  private static final int MIN_CHANNEL_WINDOW_BYTES = 16 << 10;
  private static final int MAX_LOCAL_WINDOW_BYTES = 256 << 10;
  private static final int MAX_REMOTE_WINDOW_BYTES = 4 << 20;

  /**
   * A frame costs up to 100 microseconds of CPU, so the urgent messages of a large cluster are
   * collected for this long for each peer. Otherwise small windows send a frame for each record,
   * which slows the receiver and shrinks the windows further (journal/scale.md).
   */
  private static final Duration COALESCING_DELAY_PER_PEER = Duration.ofNanos(500_000);

  private static final int MIN_COALESCING_PEER_COUNT = 12;

  /** A batch and its credit each wait in an outbox, and credit returns in parts of the window. */
  private static final int COALESCING_DELAYS_PER_WINDOW = 4;

  /**
   * All channels into a worker share its queue time. With thousands of them, a window would hold a
   * few records, and each record would cost a batch and a credit. So each channel beyond {@link
   * #BASE_CHANNEL_COUNT} adds this time, up to a fraction of the checkpoint interval.
   */
  private static final Duration QUEUE_TIME_PER_CHANNEL = Duration.ofNanos(500_000);

  private static final int BASE_CHANNEL_COUNT = 256;
  private static final int QUEUE_TIMES_PER_INTERVAL = 60;

  /** The local end of the exchange. Its methods must not block. */
  public interface Listener {
    void deliverMessage(int stage, int task, ExchangeMessage message);

    void handlePaceChange();

    void handleFrameLoss(int peerIndex, String cause);
  }

  private final Command.Deploy deployment;
  private final List<List<Integer>> upstreamStages;
  private final PeerLinks links;
  private final Scheduler scheduler;
  private final Listener listener;
  private final int[] taskOwners;
  private final List<Integer> localTasks;
  private final List<Peer> peers = new ArrayList<>();
  private final Map<String, Peer> peersById = new HashMap<>();
  private final List<ProgressMerger> taskMergers = new ArrayList<>();
  private final List<ProgressMerger> workerMergers = new ArrayList<>();
  private final AtomicLongArray paceWatermarks;
  private final BatchArrayPool arrayPool = new BatchArrayPool();
  private final Duration coalescingDelay;
  private final AtomicBoolean isFlushScheduled = new AtomicBoolean();

  /**
   * Creates the exchange of a job in which stage {@code s} receives from the stages {@code
   * upstreamStages.get(s)}.
   */
  public Exchange(
      Command.Deploy deployment,
      List<List<Integer>> upstreamStages,
      PeerLinks links,
      Scheduler scheduler,
      Listener listener) {
    this.deployment = deployment;
    this.upstreamStages = upstreamStages;
    this.links = links;
    this.scheduler = scheduler;
    this.listener = listener;
    taskOwners = deployment.placement().taskOwners().stream().mapToInt(Integer::intValue).toArray();
    localTasks = deployment.placement().listTasks(deployment.workerIndex());
    paceWatermarks = new AtomicLongArray(upstreamStages.size());
    for (WorkerAddress worker : deployment.placement().workers()) {
      Peer peer = new Peer(peers.size(), worker.instanceId());
      peers.add(peer);
      peersById.put(worker.instanceId(), peer);
    }
    coalescingDelay =
        peers.size() < MIN_COALESCING_PEER_COUNT
            ? Duration.ZERO
            : COALESCING_DELAY_PER_PEER.multipliedBy(peers.size());
    for (int stage = 0; stage < upstreamStages.size(); stage++) {
      paceWatermarks.set(stage, Long.MAX_VALUE);
      taskMergers.add(
          new ProgressMerger(
              upstreamStages.get(stage).size() * localTasks.size(),
              (progress, isUrgent) -> peers.forEach(peer -> peer.sendMessage(progress, isUrgent))));
      workerMergers.add(
          new ProgressMerger(peers.size(), (progress, _) -> deliverProgress(progress)));
    }
  }

  public AttemptId getAttempt() {
    return deployment.attempt();
  }

  /** Returns the lowest watermark of a partition that sends to {@code stage} and has a backlog. */
  public long getPaceWatermark(int stage) {
    return paceWatermarks.get(stage);
  }

  /**
   * Takes back a processed batch, whose bytes must not be used afterwards, and reports it if its
   * sender asked for that.
   */
  public void returnCredit(Batch batch, boolean wasHeld, long residenceNanos) {
    if (taskOwners[batch.channel().senderTask()] == deployment.workerIndex())
      arrayPool.releaseArray(batch.bytes());
    if (!batch.requestsCredit()) return;
    peers
        .get(taskOwners[batch.channel().senderTask()])
        .sendMessage(
            new Credit(batch.channel(), batch.sentByteCount(), wasHeld, residenceNanos), true);
  }

  /** Tells the sender of {@code batch} that it joined a long queue, unless its credit will. */
  public void signalCongestion(Batch batch) {
    if (batch.requestsCredit()) return;
    peers
        .get(taskOwners[batch.channel().senderTask()])
        .sendMessage(Credit.createCongestionSignal(batch.channel()), true);
  }

  /** Delivers a frame of this attempt from another worker. */
  public void receiveFrame(String peerId, FrameCodec.Frame frame) {
    Objects.requireNonNull(peersById.get(peerId), "The sender is not part of the attempt")
        .receiveFrame(frame);
  }

  public void flushOutboxes() {
    peers.forEach(Peer::flushOutbox);
  }

  int getParallelism() {
    return taskOwners.length;
  }

  /** Returns how much longer than in a small job a batch may be queued. */
  public Duration getExtraQueueTime() {
    long channelCount = (long) localTasks.size() * taskOwners.length;
    long limitMillis =
        deployment.configuration().settings().checkpointIntervalMillis() / QUEUE_TIMES_PER_INTERVAL;
    long channelMillis =
        QUEUE_TIME_PER_CHANNEL.multipliedBy(channelCount - BASE_CHANNEL_COUNT).toMillis();
    return coalescingDelay
        .multipliedBy(COALESCING_DELAYS_PER_WINDOW)
        .plusMillis(Math.clamp(channelMillis, 0, limitMillis));
  }

  long getNanos() {
    return scheduler.getNanos();
  }

  /**
   * Returns a channel's share of the worker's in-flight memory, which is a part of the job's {@code
   * heapLimitBytes}. A remote channel may have to cover a long round trip.
   */
  int getMaxWindowBytes(int receiverTask, long heapLimitBytes) {
    long workerBytes = Math.min(MAX_WORKER_WINDOW_BYTES, heapLimitBytes / WINDOWS_PER_HEAP_LIMIT);
    int limit =
        taskOwners[receiverTask] == deployment.workerIndex()
            ? MAX_LOCAL_WINDOW_BYTES
            : MAX_REMOTE_WINDOW_BYTES;
    return Math.clamp(
        workerBytes / ((long) localTasks.size() * taskOwners.length),
        MIN_CHANNEL_WINDOW_BYTES,
        limit);
  }

  byte[] acquireArray(int expectedBytes) {
    return arrayPool.acquireArray(expectedBytes);
  }

  void sendBatch(Batch batch) {
    peers
        .get(taskOwners[batch.channel().receiverTask()])
        .sendMessage(batch, batch.requestsCredit());
  }

  void sendProgress(int senderStage, int senderTask, Progress progress, boolean isUrgent) {
    int inputIndex =
        upstreamStages.get(progress.receiverStage()).indexOf(senderStage) * localTasks.size()
            + Collections.binarySearch(localTasks, senderTask);
    taskMergers.get(progress.receiverStage()).acceptProgress(inputIndex, progress, isUrgent);
  }

  private void scheduleFlush() {
    if (isFlushScheduled.getAndSet(true)) return;
    scheduler.scheduleAction(
        coalescingDelay,
        () -> {
          isFlushScheduled.set(false);
          peers.forEach(Peer::flushIfUrgent);
        });
  }

  private void deliverMessage(int senderIndex, ExchangeMessage message) {
    switch (message) {
      case Batch batch ->
          listener.deliverMessage(
              batch.channel().receiverStage(), batch.channel().receiverTask(), batch);
      case Credit credit ->
          listener.deliverMessage(
              credit.channel().senderStage(), credit.channel().senderTask(), credit);
      case Progress progress ->
          workerMergers.get(progress.receiverStage()).acceptProgress(senderIndex, progress, true);
    }
  }

  private void deliverProgress(Progress progress) {
    for (int task : localTasks) listener.deliverMessage(progress.receiverStage(), task, progress);
    if (paceWatermarks.getAndSet(progress.receiverStage(), progress.paceWatermark())
        < progress.paceWatermark()) listener.handlePaceChange();
  }

  /** One worker of the attempt, possibly this one. */
  private final class Peer {
    private final int index;
    private final String instanceId;
    private final List<ExchangeMessage> outbox = new ArrayList<>();
    private final Object receiveLock = new Object();
    private int outboxBytes;
    private boolean hasUrgentMessage;
    private long sentFrameCount;
    private long receivedFrameCount;

    Peer(int index, String instanceId) {
      this.index = index;
      this.instanceId = instanceId;
    }

    void sendMessage(ExchangeMessage message, boolean isUrgent) {
      if (index == deployment.workerIndex()) {
        deliverMessage(index, message);
        return;
      }
      synchronized (this) {
        outbox.add(message);
        if (message instanceof Batch batch) outboxBytes += batch.length();
        boolean isBarrier =
            message instanceof Progress progress && progress.barrier() != Progress.NO_BARRIER;
        if (isBarrier
            || outboxBytes >= MAX_OUTBOX_BYTES
            || (isUrgent && coalescingDelay.isZero())) {
          flushOutbox();
        } else if (isUrgent && !hasUrgentMessage) {
          hasUrgentMessage = true;
          scheduleFlush();
        }
      }
    }

    synchronized void flushIfUrgent() {
      if (hasUrgentMessage) flushOutbox();
    }

    synchronized void flushOutbox() {
      if (outbox.isEmpty()) return;
      if (!links.sendFrame(
          instanceId, new FrameCodec.Frame(deployment.attempt(), sentFrameCount++, outbox))) {
        listener.handleFrameLoss(index, "the connection is closed");
      }
      outbox.clear();
      outboxBytes = 0;
      hasUrgentMessage = false;
    }

    void receiveFrame(FrameCodec.Frame frame) {
      synchronized (receiveLock) {
        if (frame.sequenceNumber() != receivedFrameCount) {
          listener.handleFrameLoss(
              index,
              "frame %d arrived, expected %d"
                  .formatted(frame.sequenceNumber(), receivedFrameCount));
          return;
        }
        for (ExchangeMessage message : frame.messages()) deliverMessage(index, message);
        receivedFrameCount++;
      }
    }
  }
}
