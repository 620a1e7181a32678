package dev.weir.runtime.exchange;

import dev.weir.runtime.exchange.ExchangeMessage.Batch;
import dev.weir.runtime.exchange.ExchangeMessage.Credit;
import dev.weir.runtime.exchange.ExchangeMessage.Progress;
import dev.weir.runtime.exchange.FrameCodec.Envelope;
import dev.weir.runtime.platform.Timeline;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * One worker's junctions on the paths to one keyed stage. The first takes the records of the local
 * sending tasks, and the last feeds the local receiving tasks. Hop {@code n} leads from junction
 * {@code n} of one worker to junction {@code n + 1} of another worker, or of the same. Its methods
 * need the lock of the exchange.
 */
final class Shuffle {
  private final int stage;
  private final int workerIndex;
  private final List<Integer> senderStages;
  private final int[] localTasks;
  private final Outboxes outboxes;
  private final LongSupplier clock;
  private final Exchange.Listener listener;
  private final List<Junction> junctions = new ArrayList<>();

  /** For each hop, the workers behind the outputs of its first junction. */
  private final int[][] receivers;

  /** For each hop, the workers behind the inputs of its second junction. */
  private final int[][] senders;

  /** One for each output of the relay's junction, if there is one. */
  private final List<RelayQueue> relayQueues = new ArrayList<>();

  private final SendAccount account;
  private final DrainRate[] drainRates;
  private final TransientQueues transientQueues;
  private final long flushPeriodNanos;
  private long nextFlushNanos;
  private boolean hasNewCredit;

  /** The input that is woken up first, which is the one after the last to use credit. */
  private int nextInput;

  private volatile Pace pace = Pace.NO_BACKLOG;

  Shuffle(
      ExchangeLayout layout,
      int stage,
      Routes routes,
      ReceiverLimits limits,
      Outboxes outboxes,
      LongSupplier clock,
      Exchange.Listener listener) {
    this.stage = stage;
    this.outboxes = outboxes;
    this.clock = clock;
    this.listener = listener;
    workerIndex = layout.workerIndex();
    senderStages = layout.upstreamStages().get(stage);
    localTasks =
        layout.placement().listTasks(workerIndex).stream().mapToInt(task -> task).toArray();
    receivers = new int[routes.countHops()][];
    senders = new int[routes.countHops()][];
    Arrays.setAll(receivers, hop -> routes.listReceivers(hop, workerIndex));
    Arrays.setAll(senders, hop -> routes.listSenders(hop, workerIndex));
    List<Integer> taskOwners = layout.placement().taskOwners();
    for (int hop = 0; hop < receivers.length; hop++) {
      int currentHop = hop;
      addJunction(
          layout,
          receivers[hop],
          task -> routes.findNextWorker(currentHop, workerIndex, taskOwners.get(task)));
    }
    addJunction(layout, localTasks, task -> task);

    FlushPolicy policy = FlushPolicy.createPolicy(routes, localTasks.length);
    flushPeriodNanos = policy.getFlushPeriod().toNanos();
    nextFlushNanos = clock.getAsLong();
    drainRates = new DrainRate[localTasks.length];
    Arrays.setAll(drainRates, _ -> new DrainRate(policy, clock.getAsLong()));
    transientQueues = new TransientQueues(localTasks.length, policy, clock.getAsLong());
    SendWindow window = new SendWindow(localTasks.length, routes, policy, clock.getAsLong());
    HeapShares shares = new HeapShares(limits, routes, layout.countShuffles());
    account =
        new SendAccount(
            junctions.getFirst(),
            window,
            new HotReceiver(policy, clock.getAsLong()),
            shares,
            countInputs(0));
    if (receivers.length > RelayQueue.HOP) {
      for (int peerIndex : receivers[RelayQueue.HOP]) {
        relayQueues.add(
            new RelayQueue(shares, message -> sendToWorker(RelayQueue.HOP, peerIndex, message)));
      }
    }
    account.updateLimits(clock.getAsLong());
  }

  private void addJunction(ExchangeLayout layout, int[] targets, IntUnaryOperator findTarget) {
    int[] outputsByTask =
        IntStream.range(0, layout.placement().getParallelism())
            .map(task -> Arrays.binarySearch(targets, findTarget.applyAsInt(task)))
            .toArray();
    int index = junctions.size();
    junctions.add(
        new Junction(
            countInputs(index),
            targets.length,
            outputsByTask,
            layout.firstCheckpoint(),
            clock,
            new JunctionPorts(index)));
  }

  private int countInputs(int junctionIndex) {
    return junctionIndex == 0
        ? senderStages.size() * localTasks.length
        : senders[junctionIndex - 1].length;
  }

  SendAccount getAccount() {
    return account;
  }

  /** Needs no lock. */
  Pace getPace() {
    return pace;
  }

  /** Returns the input of a local sending task. Needs no lock. */
  int findInput(int senderStage, int senderTask) {
    return senderStages.indexOf(senderStage) * localTasks.length
        + Arrays.binarySearch(localTasks, senderTask);
  }

  void sendBatches(int input, List<Batch> batches) {
    for (Batch batch : batches) junctions.getFirst().acceptMessage(input, batch);
    nextInput = input + 1;
  }

  void sendProgress(int input, List<Batch> batches, Progress progress) {
    Junction first = junctions.getFirst();
    for (Batch batch : batches) first.acceptMessage(input, batch);
    first.acceptMessage(input, progress);
    // These frames are sent anyway, and their credit reveals a receiver that has become slow.
    if (first.isFlushDue()) first.requestCredit();
  }

  /** Takes a message of {@code hop} from another worker, or from this one. */
  void receiveMessage(int hop, int peerIndex, ExchangeMessage message) {
    if (message instanceof Credit credit) {
      int output = Arrays.binarySearch(receivers[hop], peerIndex);
      if (hop == RelayQueue.HOP) {
        hasNewCredit = true;
        if (!relayQueues.get(output).recordCredit()) return;
      }
      junctions.get(hop).acceptCredit(output, credit);
    } else {
      junctions.get(hop + 1).acceptMessage(Arrays.binarySearch(senders[hop], peerIndex), message);
    }
  }

  /** Records that the local {@code task} has reached its oldest credit request. */
  void returnCredit(int task) {
    Junction last = junctions.getLast();
    int output = Arrays.binarySearch(localTasks, task);
    CreditLedger.Request request = last.getLedger().findPendingRequest(output);
    long nowNanos = clock.getAsLong();
    long bytesPerSecond =
        drainRates[output].recordCredit(
            request.sentNanos, request.byteCountsByOutput[output], nowNanos);
    long transientNanos = transientQueues.recordCredit(output, request.sentNanos, nowNanos);
    last.acceptCredit(
        output, new Credit(nowNanos - request.sentNanos, task, bytesPerSecond, transientNanos));
  }

  /**
   * Updates the senders' limits and flushes the junctions that are due; those that send to other
   * workers only if {@code includesRemote}. Returns whether one remains due.
   */
  boolean flushJunctions(boolean includesRemote) {
    do {
      hasNewCredit = false;
      updateLimits();
      relayQueues.forEach(RelayQueue::sendHeldMessages);
      for (int index = 0; index < junctions.size(); index++) {
        Junction junction = junctions.get(index);
        boolean isLocal = index == receivers.length || receivers[index].length == 1;
        boolean isImmediate = isLocal && !FlushPolicy.coalescesLocalMessages(localTasks.length);
        if (junction.isFlushDue() && (includesRemote || isImmediate)) junction.flushMessages();
      }
    } while (hasNewCredit);
    for (Junction junction : junctions) {
      if (junction.isFlushDue()) return true;
    }
    return false;
  }

  /**
   * Asks the senders to flush if they have not done so for a period, and returns the time until the
   * next call.
   */
  long checkFlushPeriod() {
    long nowNanos = clock.getAsLong();
    if (nowNanos - nextFlushNanos >= 0) {
      nextFlushNanos = nowNanos + flushPeriodNanos;
      for (int senderStage : senderStages) {
        for (int task : localTasks) listener.requestFlush(senderStage, task);
      }
    }
    return nextFlushNanos - nowNanos;
  }

  /** The first tasks to run can use all new credit, so they take turns to be first. */
  private void updateLimits() {
    if (!account.updateLimits(clock.getAsLong())) return;
    int inputCount = countInputs(0);
    for (int index = 0; index < inputCount; index++) {
      int input = (nextInput + index) % inputCount;
      listener.wakeUpTask(
          senderStages.get(input / localTasks.length), localTasks[input % localTasks.length]);
    }
  }

  /** Adds a credit that came later than a barrier should to the {@link Timeline}. */
  private void logCredit(CreditLedger.Request request) {
    long nowNanos = clock.getAsLong();
    if (!Timeline.isEnabled() || nowNanos - request.sentNanos < flushPeriodNanos / 2) return;
    Timeline.logEvent(
        "late_credit",
        "stage",
        stage,
        "ms",
        TimeUnit.NANOSECONDS.toMillis(nowNanos - request.sentNanos),
        "slowest_task",
        request.slowestCredit.slowestTask(),
        "queue_ms",
        TimeUnit.NANOSECONDS.toMillis(request.slowestCredit.queueNanos()),
        "transient_ms",
        TimeUnit.NANOSECONDS.toMillis(account.getWindow().computeTransientNanos(request)),
        "own_queue_ms",
        TimeUnit.NANOSECONDS.toMillis(account.getWindow().computeOwnQueueNanos(request)),
        "in_flight_bytes",
        request.inFlightByteCount,
        "window_bytes",
        account.getWindow().getWindowBytes());
  }

  private void sendToWorker(int hop, int peerIndex, ExchangeMessage message) {
    if (peerIndex == workerIndex) {
      receiveMessage(hop, peerIndex, message);
    } else {
      outboxes.addMessage(peerIndex, new Envelope(stage, hop, message));
    }
  }

  private void deliverMessage(int task, ExchangeMessage message) {
    listener.deliverMessage(stage, task, message);
    if (!(message instanceof Progress progress)) return;
    Pace previous = pace;
    pace = progress.pace();
    if (progress.pace().exceedsPace(previous)) listener.handlePaceChange();
  }

  private final class JunctionPorts implements Junction.Ports {
    private final int index;

    JunctionPorts(int index) {
      this.index = index;
    }

    @Override
    public void sendMessage(int output, ExchangeMessage message) {
      if (index == receivers.length) {
        deliverMessage(localTasks[output], message);
        return;
      }
      if (index == RelayQueue.HOP) {
        relayQueues.get(output).addMessage(message);
        return;
      }
      // All workers are triggered together, so their flushes coincide and a relay can merge them.
      if (message instanceof Progress progress && progress.isBarrier())
        nextFlushNanos = clock.getAsLong() + flushPeriodNanos;
      sendToWorker(index, receivers[index][output], message);
    }

    @Override
    public void completeRequest(CreditLedger.Request request) {
      if (index == 0) {
        account.recordCredit(request, clock.getAsLong());
        logCredit(request);
        hasNewCredit = true;
      }
      for (int input : request.inputs)
        sendToWorker(index - 1, senders[index - 1][input], request.slowestCredit);
    }
  }
}
