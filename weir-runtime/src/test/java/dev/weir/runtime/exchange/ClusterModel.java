package dev.weir.runtime.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.codec.LittleEndian;
import dev.weir.runtime.exchange.ExchangeMessage.Batch;
import dev.weir.runtime.exchange.ExchangeMessage.Progress;
import dev.weir.runtime.platform.Scheduler;
import dev.weir.runtime.protocol.AttemptId;
import dev.weir.runtime.protocol.Placement;
import dev.weir.runtime.protocol.WorkerAddress;
import dev.weir.runtime.spill.BufferBudget;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Real exchanges in simulated time. Stage 0 feeds stage 1, and stage 2 feeds stage 3. Each receiver
 * checks that records arrive in order, once, and on the right side of each barrier and watermark.
 */
final class ClusterModel {
  static final int RECORD_BYTES = 64;
  private static final int NO_WORKER = -1;
  private static final long STEP_NANOS = Duration.ofMillis(5).toNanos();

  private record Event(long nanos, long sequenceNumber, int worker, Runnable action) {}

  final List<Sender> senders = new ArrayList<>();
  final List<Receiver> receivers = new ArrayList<>();
  final List<Exchange> exchanges = new ArrayList<>();
  long latencyNanos = 1_000_000;
  long jitterNanos;

  /** A larger record can stand for several, so that a large cluster is simulated quickly. */
  int recordBytes = RECORD_BYTES;

  /** Whether each task of stage 1 passes its records and barriers on as a task of stage 2. */
  boolean isChained;

  /**
   * If positive, a chained task sends this many records for each input record, and only before a
   * watermark or a barrier, like a summation.
   */
  double sumsPerRecord;

  long frameCount;
  long creditCount;

  /** The most bytes that have been queued at one task. */
  long maxQueuedBytes;

  private final int parallelism;
  private final SplittableRandom random;
  private final Map<List<Integer>, Long> lastArrivalNanos = new HashMap<>();
  private final Queue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::nanos).thenComparingLong(Event::sequenceNumber));
  private final Map<Integer, List<Event>> eventsByPausedWorker = new HashMap<>();
  private long nowNanos;
  private long eventCount;
  private long triggeredCheckpoint;

  ClusterModel(Routes routes, int parallelism, long heapLimitBytes, long seed) {
    this(routes, parallelism, _ -> heapLimitBytes, seed);
  }

  ClusterModel(
      Routes routes, int parallelism, IntToLongFunction heapLimitBytesByWorker, long seed) {
    this.parallelism = parallelism;
    random = new SplittableRandom(seed);
    int workerCount = routes.workerCount();
    Placement placement =
        new Placement(
            IntStream.range(0, workerCount)
                .mapToObj(index -> new WorkerAddress("", Integer.toString(index), ""))
                .toList(),
            IntStream.range(0, parallelism).mapToObj(task -> task % workerCount).toList());
    List<List<Integer>> upstreamStages = List.of(List.of(), List.of(0), List.of(), List.of(2));
    for (int index = 0; index < workerCount; index++) {
      int worker = index;
      exchanges.add(
          new Exchange(
              new ExchangeLayout(new AttemptId("job", 1), placement, worker, 1, upstreamStages),
              routes,
              new BufferBudget(heapLimitBytesByWorker.applyAsLong(worker)),
              (peerId, frame) -> sendFrame(worker, Integer.parseInt(peerId), frame),
              createScheduler(worker),
              new TaskListener()));
    }
    for (int stage = 0; stage < upstreamStages.size(); stage += 2) {
      for (int task = 0; task < parallelism; task++) {
        senders.add(new Sender(stage, task));
        receivers.add(new Receiver(stage + 1, task));
      }
    }
    exchanges.forEach(Exchange::startTimers);
    runSenders();
  }

  /** Divides the rate evenly among the tasks of stage 0. */
  void setInputRate(double recordsPerSecond) {
    for (Sender sender : senders.subList(0, parallelism))
      sender.recordsPerSecond = recordsPerSecond / parallelism;
  }

  void setCapacityPerTask(double recordsPerSecond) {
    receivers.forEach(receiver -> receiver.recordsPerSecond = recordsPerSecond);
  }

  long countSentRecords() {
    return senders.stream().mapToLong(sender -> sender.recordCount).sum();
  }

  long countProcessedRecords() {
    return receivers.stream().mapToLong(receiver -> receiver.recordCount).sum();
  }

  void runFor(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    while (events.element().nanos() <= endNanos) {
      Event event = events.remove();
      nowNanos = event.nanos();
      List<Event> pausedEvents = eventsByPausedWorker.get(event.worker());
      if (pausedEvents == null) {
        event.action().run();
      } else {
        pausedEvents.add(event);
      }
    }
    nowNanos = endNanos;
  }

  void triggerCheckpoint() {
    triggeredCheckpoint++;
    long checkpoint = triggeredCheckpoint;
    for (int worker = 0; worker < exchanges.size(); worker++) {
      Exchange exchange = exchanges.get(worker);
      scheduleEvent(worker, 0, () -> exchange.recordTrigger(checkpoint));
    }
  }

  /** Triggers a checkpoint, and returns the time until all receivers have its barrier. */
  Duration runCheckpoint() {
    triggerCheckpoint();
    long startNanos = nowNanos;
    while (receivers.stream().anyMatch(receiver -> receiver.checkpoint <= triggeredCheckpoint)) {
      assertThat(Duration.ofNanos(nowNanos - startNanos)).isLessThan(Duration.ofMinutes(1));
      runFor(Duration.ofNanos(STEP_NANOS));
    }
    return Duration.ofNanos(nowNanos - startNanos);
  }

  /** Runs a checkpoint each second, and returns the longest alignment. */
  Duration runCheckpoints(int count) {
    Duration longest = Duration.ZERO;
    for (int index = 0; index < count; index++) {
      Duration alignment = runCheckpoint();
      if (alignment.compareTo(longest) > 0) longest = alignment;
      if (alignment.toSeconds() == 0) runFor(Duration.ofSeconds(1).minus(alignment));
    }
    return longest;
  }

  /** Stops {@code worker} for a third of the time, in pauses of {@code pause} at random times. */
  void repeatPauses(int worker, Duration pause) {
    repeatPauses(worker, pause, pause.multipliedBy(2));
  }

  /** Stops {@code worker} for {@code pause}, after random gaps with a mean of {@code meanGap}. */
  void repeatPauses(int worker, Duration pause, Duration meanGap) {
    Runnable resumeAction =
        () -> {
          eventsByPausedWorker.remove(worker).forEach(event -> event.action().run());
          repeatPauses(worker, pause, meanGap);
        };
    scheduleEvent(
        NO_WORKER,
        random.nextLong(2 * meanGap.toNanos()),
        () -> {
          eventsByPausedWorker.put(worker, new ArrayList<>());
          scheduleEvent(NO_WORKER, pause.toNanos(), resumeAction);
        });
  }

  private int findWorker(int task) {
    return task % exchanges.size();
  }

  private void scheduleEvent(int worker, long delayNanos, Runnable action) {
    events.add(new Event(nowNanos + delayNanos, eventCount++, worker, action));
  }

  private void runSenders() {
    for (Sender sender : senders) {
      if (sender.isBlocked()) sender.blockedNanos += STEP_NANOS;
      if (!eventsByPausedWorker.containsKey(findWorker(sender.task))) sender.runStep();
    }
    scheduleEvent(NO_WORKER, STEP_NANOS, this::runSenders);
  }

  private boolean sendFrame(int from, int to, FrameCodec.Frame frame) {
    frameCount++;
    creditCount +=
        frame.envelopes().stream()
            .filter(envelope -> envelope.message() instanceof ExchangeMessage.Credit)
            .count();
    long arrivalNanos =
        lastArrivalNanos.merge(
            List.of(from, to),
            nowNanos + latencyNanos + random.nextLong(jitterNanos + 1),
            Math::max);
    scheduleEvent(
        to,
        arrivalNanos - nowNanos,
        () -> exchanges.get(to).receiveFrame(Integer.toString(from), frame));
    return true;
  }

  private Scheduler createScheduler(int worker) {
    return (Scheduler)
        Proxy.newProxyInstance(
            Scheduler.class.getClassLoader(),
            new Class<?>[] {Scheduler.class},
            (_, method, arguments) -> {
              if (method.getName().equals("getNanos")) return nowNanos;
              scheduleEvent(worker, ((Duration) arguments[0]).toNanos(), (Runnable) arguments[1]);
              return null;
            });
  }

  private final class TaskListener implements Exchange.Listener {
    @Override
    public void deliverMessage(int stage, int task, ExchangeMessage message) {
      Receiver receiver = receivers.get(stage / 2 * parallelism + task);
      receiver.inbox.add(message);
      if (message instanceof Batch batch) receiver.queuedBytes += batch.length();
      maxQueuedBytes = Math.max(maxQueuedBytes, receiver.queuedBytes);
      if (receiver.inbox.size() == 1) receiver.scheduleStep();
    }

    @Override
    public void wakeUpTask(int stage, int task) {
      scheduleEvent(findWorker(task), 0, senders.get(stage / 2 * parallelism + task)::runStep);
    }

    @Override
    public void requestFlush(int stage, int task) {
      scheduleEvent(
          findWorker(task),
          0,
          () -> senders.get(stage / 2 * parallelism + task).sendProgress(Progress.NO_BARRIER));
    }

    @Override
    public void handlePaceChange() {}

    @Override
    public void handleFrameLoss(int peerIndex, String cause) {
      throw new AssertionError(cause);
    }
  }

  /** A source whose event time is the simulated time. It keeps a backlog while it is blocked. */
  final class Sender {
    double recordsPerSecond;
    long recordCount;
    long blockedNanos;
    double availableCount;
    private final int stage;
    private final int task;
    private final Exchange exchange;
    private final Shuffle shuffle;
    private final int input;
    private final int[] sequenceNumbers = new int[parallelism];
    private List<Batch> batches = new ArrayList<>();
    private long checkpoint = 1;
    private double sumCount;
    private long lastStepNanos;

    /** The receivers of the records that precede the backlog. */
    private final Queue<Integer> burstReceivers = new ArrayDeque<>();

    private Sender(int stage, int task) {
      this.stage = stage;
      this.task = task;
      exchange = exchanges.get(task % exchanges.size());
      shuffle = exchange.getShuffle(stage + 1);
      input = shuffle.findInput(stage, task);
    }

    /** Adds {@code count} records of one key ahead of the backlog. */
    void addBurst(int receiverTask, int count) {
      burstReceivers.addAll(Collections.nCopies(count, receiverTask));
    }

    /** Returns the age of the oldest record that is not sent. */
    double computeLagSeconds() {
      return availableCount / recordsPerSecond;
    }

    private void runStep() {
      if (isChained && stage > 0) {
        receivers.get(task).resumeSteps();
        return;
      }
      while (checkpoint <= triggeredCheckpoint) sendProgress(checkpoint);
      availableCount += recordsPerSecond * (nowNanos - lastStepNanos) / 1e9;
      lastStepNanos = nowNanos;
      while (!burstReceivers.isEmpty() && !isBlocked()) sendRecord(burstReceivers.remove());
      for (; availableCount >= 1 && !isBlocked(); availableCount--) sendRecord();
    }

    private boolean isBlocked() {
      return shuffle.getAccount().isBlocked(checkpoint);
    }

    private void forwardRecord() {
      if (sumsPerRecord > 0) {
        sumCount += sumsPerRecord;
      } else {
        sendRecord();
      }
    }

    private void sendRecord() {
      sendRecord(random.nextInt(parallelism));
    }

    private void sendRecord(int receiverTask) {
      byte[] bytes = new byte[recordBytes];
      LittleEndian.putInt(bytes, 0, task);
      LittleEndian.putInt(bytes, 4, sequenceNumbers[receiverTask]++);
      LittleEndian.putLong(bytes, 8, checkpoint);
      LittleEndian.putLong(bytes, 16, nowNanos);
      batches.add(new Batch(receiverTask, bytes, 0, recordBytes));
      recordCount++;
      if (batches.size() * recordBytes >= shuffle.getAccount().getTaskBufferBytes())
        exchange.sendBatches(shuffle, input, takeBatches());
    }

    private void sendProgress(long barrier) {
      for (; sumCount >= 1; sumCount--) sendRecord();
      exchange.sendProgress(
          shuffle, input, takeBatches(), new Progress(barrier, nowNanos, Pace.NO_BACKLOG, 0, 0));
      if (barrier != Progress.NO_BARRIER) checkpoint++;
    }

    private List<Batch> takeBatches() {
      List<Batch> taken = batches;
      batches = new ArrayList<>();
      return taken;
    }
  }

  /** A keyed task with a core of its own. */
  final class Receiver {
    double recordsPerSecond = 1e6;
    long recordCount;
    long watermark = Long.MIN_VALUE;

    /** The longest random wait for remote reads, at each barrier and one watermark a second. */
    long maxReadNanos;

    private final int stage;
    private final int task;
    private final Queue<ExchangeMessage> inbox = new ArrayDeque<>();
    private final int[] sequenceNumbers = new int[parallelism];
    private long checkpoint = 1;
    private boolean isBlocked;
    private long skipEndNanos;
    private long queuedBytes;

    private Receiver(int stage, int task) {
      this.stage = stage;
      this.task = task;
    }

    private void scheduleStep() {
      int count = inbox.element() instanceof Batch batch ? batch.length() / recordBytes : 0;
      long nanos = (long) (count * 1e9 / recordsPerSecond);
      if (maxReadNanos > 0 && inbox.element() instanceof Progress progress) {
        boolean isSkipped = checkpoint <= triggeredCheckpoint || nowNanos < skipEndNanos;
        if (progress.isBarrier() || !isSkipped) {
          nanos = random.nextLong(maxReadNanos);
          skipEndNanos = nowNanos + nanos + Duration.ofSeconds(1).toNanos();
        }
      }
      scheduleEvent(findWorker(task), nanos, this::runStep);
    }

    private void resumeSteps() {
      if (isBlocked && !senders.get(parallelism + task).isBlocked()) {
        isBlocked = false;
        runStep();
      }
    }

    private void runStep() {
      Sender next = isChained && stage == 1 ? senders.get(parallelism + task) : null;
      isBlocked = next != null && next.isBlocked();
      if (isBlocked) return;
      switch (inbox.element()) {
        case Batch batch -> {
          checkRecords(batch);
          queuedBytes -= batch.length();
          for (int offset = 0; next != null && offset < batch.length(); offset += recordBytes)
            next.forwardRecord();
        }
        case Progress progress -> {
          assertThat(progress.watermark()).isGreaterThanOrEqualTo(watermark);
          watermark = progress.watermark();
          if (progress.isBarrier()) assertThat(progress.barrier()).isEqualTo(checkpoint++);
          if (progress.isBarrier() && next != null) next.sendProgress(next.checkpoint);
        }
        default -> exchanges.get(task % exchanges.size()).returnCredit(stage, task);
      }
      inbox.remove();
      if (!inbox.isEmpty()) scheduleStep();
    }

    private void checkRecords(Batch batch) {
      byte[] bytes = batch.bytes();
      for (int offset = 0; offset < batch.length(); offset += recordBytes, recordCount++) {
        int sender = LittleEndian.getInt(bytes, offset);
        if (batch.receiverTask() != task
            || LittleEndian.getInt(bytes, offset + 4) != sequenceNumbers[sender]++
            || LittleEndian.getLong(bytes, offset + 8) != checkpoint
            || LittleEndian.getLong(bytes, offset + 16) < watermark) {
          throw new AssertionError(
              "A record from task %d to task %d is out of order".formatted(sender, task));
        }
      }
    }
  }
}
