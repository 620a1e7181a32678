package dev.weir.runtime.exchange;

import dev.weir.runtime.exchange.ExchangeMessage.Batch;
import dev.weir.runtime.exchange.ExchangeMessage.OrderStatus;
import dev.weir.runtime.exchange.ExchangeMessage.Progress;
import dev.weir.runtime.exchange.FrameCodec.Envelope;
import dev.weir.runtime.exchange.FrameCodec.Frame;
import dev.weir.runtime.platform.Scheduler;
import dev.weir.runtime.protocol.WorkerAddress;
import dev.weir.runtime.spill.BufferBudget;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The shuffles of one attempt on one worker. Thread-safe; no method blocks. At scale the cost is
 * frames, not bytes, so a frame leaves only with a barrier, when it is full, or after the
 * coalescing delay if somebody waits for it.
 *
 * <p>Invariant: messages from one worker to another arrive in order and without a gap, or the
 * attempt fails. Every frame is accepted at once, so a slow task blocks no other stage or job.
 */
public final class Exchange {
  /** The local end of the exchange. Its methods must not block or call the exchange. */
  public interface Listener {
    void deliverMessage(int stage, int task, ExchangeMessage message);

    /** A sending task that was out of credit may continue. */
    void wakeUpTask(int stage, int task);

    /** A sending task should send its buffered records and its watermarks. */
    void requestFlush(int stage, int task);

    /** The pace or the order status has changed, so a source that waited may continue. */
    void handlePaceChange();

    void handleFrameLoss(int peerIndex, String cause);
  }

  private final ExchangeLayout layout;
  private final Scheduler scheduler;
  private final Listener listener;
  private final ReceiverLimits limits;
  private final Outboxes outboxes;
  private final SortedMap<Integer, Shuffle> shufflesByStage = new TreeMap<>();
  private final Map<String, Integer> peerIndexesById = new HashMap<>();
  private final long[] receivedFrameCounts;
  private final BatchArrayPool arrayPool = new BatchArrayPool();
  private final FlushPolicy policy;
  private final OrderFeedback orderFeedback;
  private boolean isFlushScheduled;
  private volatile boolean isClosed;

  public Exchange(
      ExchangeLayout layout,
      BufferBudget budget,
      PeerLinks links,
      Scheduler scheduler,
      Listener listener) {
    this(
        layout,
        Routes.createRoutes(layout.placement().workers().size()),
        budget,
        links::sendFrame,
        scheduler,
        listener);
  }

  /** {@code frameSender} takes a worker's instance id, and returns false if there is no link. */
  Exchange(
      ExchangeLayout layout,
      Routes routes,
      BufferBudget budget,
      BiPredicate<String, Frame> frameSender,
      Scheduler scheduler,
      Listener listener) {
    this.layout = layout;
    this.scheduler = scheduler;
    this.listener = listener;
    limits = new ReceiverLimits(budget, layout.placement().workers().size());
    outboxes = new Outboxes(layout, limits, frameSender, listener);
    for (WorkerAddress worker : layout.placement().workers())
      peerIndexesById.put(worker.instanceId(), peerIndexesById.size());
    receivedFrameCounts = new long[peerIndexesById.size()];
    policy =
        FlushPolicy.createPolicy(routes, layout.placement().listTasks(layout.workerIndex()).size());
    orderFeedback =
        new OrderFeedback(routes, layout.workerIndex(), outboxes, listener::handlePaceChange);
    for (int stage = 0; stage < layout.upstreamStages().size(); stage++) {
      if (layout.upstreamStages().get(stage).isEmpty()) continue;
      shufflesByStage.put(
          stage,
          new Shuffle(layout, stage, routes, limits, outboxes, scheduler::getNanos, listener));
    }
  }

  /**
   * Returns a supplier of the lowest pace of the sources that feed a function together with {@code
   * sourceStage}. A source's pace reaches every worker through its first shuffles. The supplier
   * needs no lock.
   */
  public Supplier<Pace> createPaceSupplier(int sourceStage) {
    List<Shuffle> shuffles =
        layout.findConvergingStages(sourceStage).stream()
            .filter(stage -> shufflesByStage.containsKey(stage))
            .mapToObj(this::getShuffle)
            .toList();
    return () -> {
      Pace pace = Pace.NO_BACKLOG;
      for (Shuffle shuffle : shuffles) pace = pace.computeMinimum(shuffle.getPace());
      return pace;
    };
  }

  /** Returns the size of each shuffle's send window, divided among the local task indexes. */
  public synchronized Map<Integer, Long> getWindowBytesPerTaskByStage() {
    Map<Integer, Long> byteCounts = new TreeMap<>();
    shufflesByStage.forEach(
        (stage, shuffle) ->
            byteCounts.put(stage, shuffle.getAccount().getWindow().getBytesPerTask()));
    return byteCounts;
  }

  /**
   * Starts the shuffle to {@code stage} with the window of an earlier attempt. From the initial
   * size, a replay would take several round trips to be even as fast as the input. The first
   * checkpoint waits for the replay, so it gets the credit of a triggered one.
   */
  public synchronized void inheritWindow(int stage, long bytesPerTask) {
    Shuffle shuffle = getShuffle(stage);
    shuffle.getAccount().getWindow().setBytesPerTask(bytesPerTask);
    shuffle.getAccount().recordTrigger(layout.firstCheckpoint());
    sendMessages(shuffle);
  }

  /** Returns each window to at most its first size, before records of an unknown cost are sent. */
  public synchronized void discardWindowGrowth() {
    for (Shuffle shuffle : shufflesByStage.values()) {
      shuffle.getAccount().discardWindowGrowth(scheduler.getNanos());
      sendMessages(shuffle);
    }
  }

  /** Gives more credit to the tasks that have yet to send the barrier of {@code checkpoint}. */
  public synchronized void recordTrigger(long checkpoint) {
    for (Shuffle shuffle : shufflesByStage.values()) {
      shuffle.getAccount().recordTrigger(checkpoint);
      sendMessages(shuffle);
    }
  }

  /** Starts the timers that ask tasks to flush when barriers are rare. */
  public void startTimers() {
    shufflesByStage.values().forEach(this::checkFlushPeriod);
  }

  public void stopTimers() {
    isClosed = true;
  }

  /** Takes back a processed batch, whose bytes must not be used afterwards. */
  public void releaseBatch(Batch batch) {
    // A batch from another worker shares its array with the headers of its frame.
    if (batch.offset() == 0) arrayPool.releaseArray(batch.bytes());
  }

  /** Answers the oldest credit request of a task, which has processed all batches before it. */
  public synchronized void returnCredit(int stage, int task) {
    Shuffle shuffle = getShuffle(stage);
    shuffle.returnCredit(task);
    sendMessages(shuffle);
  }

  public FlushPolicy getPolicy() {
    return policy;
  }

  /** Returns the merged status of all tasks of the attempt. Needs no lock. */
  public OrderStatus getOrderStatus() {
    return orderFeedback.getStatus();
  }

  /**
   * Adds a task of an ordered function, before any task starts, and returns its status consumer.
   */
  public synchronized Consumer<OrderStatus> registerOrderedTask() {
    int index = orderFeedback.registerTask();
    return status -> reportOrderStatus(index, status);
  }

  private synchronized void reportOrderStatus(int index, OrderStatus status) {
    orderFeedback.recordTaskStatus(index, status);
    scheduleFlush();
  }

  /** Asks all sources to advance their frontiers to {@code frontier}. */
  public synchronized void requestFrontier(long frontier) {
    orderFeedback.requestFrontier(frontier);
    scheduleFlush();
  }

  /** Delivers a frame of this attempt from another worker. */
  public synchronized void receiveFrame(String peerId, Frame frame) {
    int peerIndex =
        Objects.requireNonNull(
            peerIndexesById.get(peerId), "The sender is not part of the attempt");
    if (frame.sequenceNumber() != receivedFrameCounts[peerIndex]) {
      listener.handleFrameLoss(
          peerIndex,
          "frame %d arrived, expected %d"
              .formatted(frame.sequenceNumber(), receivedFrameCounts[peerIndex]));
      return;
    }
    limits.recordLimit(peerIndex, frame.heapLimitBytes());
    for (Envelope envelope : frame.envelopes()) {
      if (envelope.message() instanceof OrderStatus status) {
        orderFeedback.receiveStatus(envelope.hop(), peerIndex, status);
      } else {
        getShuffle(envelope.stage()).receiveMessage(envelope.hop(), peerIndex, envelope.message());
      }
    }
    receivedFrameCounts[peerIndex]++;
    shufflesByStage.values().forEach(this::sendMessages);
  }

  ExchangeLayout getLayout() {
    return layout;
  }

  Shuffle getShuffle(int stage) {
    return Objects.requireNonNull(shufflesByStage.get(stage), "The stage has no input");
  }

  byte[] acquireArray(int expectedBytes) {
    return arrayPool.acquireArray(expectedBytes);
  }

  synchronized void sendBatches(Shuffle shuffle, int input, List<Batch> batches) {
    shuffle.sendBatches(input, batches);
    sendMessages(shuffle);
  }

  /** Sends {@code batches} and then {@code progress}, with no credit request between them. */
  synchronized void sendProgress(
      Shuffle shuffle, int input, List<Batch> batches, Progress progress) {
    shuffle.sendProgress(input, batches, progress);
    sendMessages(shuffle);
  }

  private void sendMessages(Shuffle shuffle) {
    boolean isDue = shuffle.flushJunctions(false);
    outboxes.sendBarrierFrames();
    if (isDue || outboxes.isFlushDue() || orderFeedback.isFlushDue()) scheduleFlush();
  }

  private void scheduleFlush() {
    if (isFlushScheduled) return;
    isFlushScheduled = true;
    scheduler.scheduleNetworkAction(policy.getCoalescingDelay(), this::sendDueMessages);
  }

  private synchronized void sendDueMessages() {
    isFlushScheduled = false;
    if (isClosed) return;
    for (Shuffle shuffle : shufflesByStage.values()) shuffle.flushJunctions(true);
    orderFeedback.flushStatus();
    outboxes.sendDueFrames();
    shufflesByStage.values().forEach(this::sendMessages);
  }

  private synchronized void checkFlushPeriod(Shuffle shuffle) {
    if (isClosed) return;
    scheduler.scheduleAction(
        Duration.ofNanos(shuffle.checkFlushPeriod()), () -> checkFlushPeriod(shuffle));
  }
}
