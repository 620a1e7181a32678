package dev.weir.runtime.coordinator.context;

import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.coordinator.membership.WorkerRegistry;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.Timeouts;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Spreads repeatable work on the snapshot store over all workers, whether or not they run its job.
 * Runs in the leader's event loop.
 *
 * <p>A request moves to another worker if its worker is lost, fails it or is slow, and the first
 * result counts. The {@link Group} with the fewest running requests is served first. Unless a
 * paused job waits for it, a group stays within the {@link StoreWindow}.
 */
public final class StoreRequests {
  /** Bounds the heap and the bandwidth that all jobs' requests take on a worker. */
  private static final int MAX_REQUESTS_PER_WORKER = 4;

  private static final int MAX_FAILURE_COUNT = 2;

  /** Applies to an outage while a worker whose latest request has succeeded is untried. */
  private static final int MAX_OUTAGE_COUNT = 4;

  /** After this time, a request no longer takes a part of the window. */
  private static final int MAX_ACTIVE_TICKS = Timeouts.countTicks(Duration.ofSeconds(15));

  /** Covers the restart of a worker. */
  private static final int MAX_SHORTAGE_TICKS = Timeouts.countTicks(Duration.ofSeconds(30));

  /** How many requests of a group run at once, and after which time one is repeated elsewhere. */
  public enum Priority {
    /** A paused job waits. */
    URGENT(MAX_REQUESTS_PER_WORKER, 0, Duration.ofSeconds(2)),
    /** An operator waits. */
    FOREGROUND(MAX_REQUESTS_PER_WORKER, 1, Duration.ofSeconds(2)),
    /** Long requests that write, so a repetition leaves garbage. */
    BULK(1, 4, Duration.ofSeconds(15)),
    BACKGROUND(1.0 / 8, 1, Duration.ofSeconds(10));

    private final double requestsPerWorker;

    /** A request's part of the window. Each unit is about 4 MiB in flight. */
    private final int weight;

    private final int firstHedgeTicks;

    Priority(double requestsPerWorker, int weight, Duration firstHedgeDelay) {
      this.weight = weight;
      this.requestsPerWorker = requestsPerWorker;
      firstHedgeTicks = Timeouts.countTicks(firstHedgeDelay);
    }
  }

  /** One of the {@code workerCount} uploads of a checkpoint, which took {@code millis}. */
  public record Upload(
      String jobId, long checkpoint, int workerCount, long intervalMillis, long millis) {}

  private static final class Request {
    final Group group;
    final Command.StoreCommand command;
    final CompletableFuture<Report.StoreReport> result = new CompletableFuture<>();
    final List<WorkerSession> runningWorkers = new ArrayList<>();
    final List<WorkerSession> failedWorkers = new ArrayList<>();
    long sendTick;
    long hedgeTick;

    Request(Group group, Command.StoreCommand command) {
      this.group = group;
      this.command = command;
    }

    boolean isUntriedOn(WorkerSession worker) {
      return !runningWorkers.contains(worker) && !failedWorkers.contains(worker);
    }
  }

  /** The requests of one operation. The first failure fails all of them. */
  public final class Group {
    private final Deque<Request> queue = new ArrayDeque<>();

    /**
     * Whether each worker's latest answer was a success. An idle worker may be cut off unnoticed.
     */
    private final Map<WorkerSession, Boolean> outcomesByWorker = new HashMap<>();

    private Priority priority;
    private int runningCount;
    private Optional<RequestException> failure = Optional.empty();

    private Group(Priority priority) {
      this.priority = priority;
    }

    public void moveToForeground() {
      priority = Priority.FOREGROUND;
    }

    /** {@code commandFactory} gets the request's id. The future fails with a refusal. */
    public <R extends Report.StoreReport> CompletableFuture<R> sendRequest(
        Function<String, Command.StoreCommand> commandFactory, Class<R> reportType) {
      if (failure.isPresent()) return CompletableFuture.failedFuture(failure.get());
      Request request = new Request(this, commandFactory.apply(term + "-" + ++requestCount));
      queueRequest(request);
      sendQueuedRequests();
      return request.result.thenApply(reportType::cast);
    }

    /** Fails the unanswered requests, and all later ones. */
    public void failRequests(RequestException cause) {
      failure = Optional.of(cause);
      List<Request> failed = new ArrayList<>(queue);
      queue.clear();
      waitingGroups.remove(this);
      runningRequests.values().stream().filter(other -> other.group == this).forEach(failed::add);
      failed.forEach(request -> request.result.completeExceptionally(cause));
    }
  }

  private final WorkerRegistry workers;
  private final long term;
  private final List<Group> waitingGroups = new ArrayList<>();
  private final Map<String, Request> runningRequests = new LinkedHashMap<>();
  private final Map<WorkerSession, Integer> runningCounts = new LinkedHashMap<>();
  private final StoreWindow window = new StoreWindow();
  private long requestCount;
  private long tickCount;
  private int shortageTickCount;

  public StoreRequests(WorkerRegistry workers, long term) {
    this.workers = workers;
    this.term = term;
  }

  public Group createGroup(Priority priority) {
    return new Group(priority);
  }

  public void handleReport(WorkerSession worker, Report.StoreReport report) {
    Request request = runningRequests.get(report.requestId());
    if (request == null || !releaseWorker(request, worker)) return;
    request.group.outcomesByWorker.put(worker, !(report instanceof Report.StoreRequestFailed));
    if (report instanceof Report.StoreRequestFailed failed) {
      request.failedWorkers.add(worker);
      if (!isFinal(request, failed)) requeueIfIdle(request);
      else if (request.runningWorkers.isEmpty() && !request.result.isDone()) {
        RequestException cause =
            RequestException.createFailure(failed.isOutage(), failed.message());
        request.group.failRequests(cause);
        request.result.completeExceptionally(cause);
      }
    } else {
      request.result.complete(report);
    }
    sendQueuedRequests();
  }

  private boolean isFinal(Request request, Report.StoreRequestFailed failure) {
    List<WorkerSession> untried =
        workers.listResponsive().stream().filter(request::isUntriedOn).toList();
    boolean mayBeLocal =
        failure.isOutage()
            && untried.stream()
                .anyMatch(worker -> request.group.outcomesByWorker.getOrDefault(worker, false));
    return untried.isEmpty()
        || request.failedWorkers.size() >= (mayBeLocal ? MAX_OUTAGE_COUNT : MAX_FAILURE_COUNT);
  }

  public void handleWorkerLoss(WorkerSession worker) {
    for (Request request : List.copyOf(runningRequests.values())) {
      if (releaseWorker(request, worker)) requeueIfIdle(request);
    }
  }

  public void recordUpload(Upload upload) {
    int usedSize = 0;
    boolean isMinimal = true;
    for (Group group :
        runningRequests.values().stream().map(each -> each.group).distinct().toList()) {
      int activeCount = countActive(group);
      usedSize = Math.max(usedSize, activeCount * group.priority.weight);
      isMinimal &= activeCount <= StoreWindow.MIN_SIZE;
    }
    window.recordUpload(upload, usedSize, isMinimal);
  }

  public void handleTick(Set<String> activeJobIds) {
    tickCount++;
    window.retainJobs(activeJobIds);
    boolean isShort = !waitingGroups.isEmpty() && workers.listResponsive().isEmpty();
    shortageTickCount = isShort ? shortageTickCount + 1 : 0;
    if (shortageTickCount > MAX_SHORTAGE_TICKS) {
      RequestException cause =
          RequestException.createRefusal(
              "No worker is connected to read the job's state. Start one, and repeat the command.");
      List.copyOf(waitingGroups).forEach(group -> group.failRequests(cause));
    }
    sendQueuedRequests();
    for (Request request : List.copyOf(runningRequests.values())) {
      Group group = request.group;
      // On a saturated store all requests are slow, and each repetition makes them slower.
      if (!request.result.isDone()
          && tickCount >= request.hedgeTick
          && group.queue.isEmpty()
          && (countActive(group) <= StoreWindow.MIN_SIZE || fitsIntoWindow(group)))
        selectWorker(request, workers.listResponsive())
            .ifPresent(worker -> sendToWorker(request, worker));
    }
  }

  private void queueRequest(Request request) {
    if (request.group.queue.isEmpty()) waitingGroups.add(request.group);
    request.group.queue.add(request);
  }

  private void requeueIfIdle(Request request) {
    if (!request.result.isDone() && request.runningWorkers.isEmpty()) queueRequest(request);
  }

  private void sendQueuedRequests() {
    if (waitingGroups.isEmpty()) return;
    List<WorkerSession> candidates = workers.listResponsive();
    while (true) {
      Optional<Group> next =
          waitingGroups.stream()
              .filter(group -> hasRoom(group, candidates.size()))
              .min(Comparator.comparingInt(group -> group.runningCount));
      if (next.isEmpty()) return;
      Group group = next.get();
      Request request = group.queue.getFirst();
      // The workers that could take a failed request may have left.
      if (candidates.stream().noneMatch(request::isUntriedOn)) request.failedWorkers.clear();
      Optional<WorkerSession> worker = selectWorker(request, candidates);
      if (worker.isEmpty()) return;
      sendToWorker(group.queue.removeFirst(), worker.get());
      waitingGroups.remove(group);
      if (!group.queue.isEmpty()) waitingGroups.add(group);
    }
  }

  private boolean hasRoom(Group group, int workerCount) {
    if (group.runningCount >= group.priority.requestsPerWorker * workerCount) return false;
    if (group.priority == Priority.URGENT) return true;
    // A check can take a whole core, and requests that seem to hang may only be slow.
    if (group.runningCount >= Math.max(StoreWindow.MAX_INITIAL_SIZE, workerCount)) return false;
    int activeCount = countActive(group);
    return activeCount < (window.hasRunningJob() ? StoreWindow.MIN_SIZE : workerCount)
        || fitsIntoWindow(group);
  }

  private boolean fitsIntoWindow(Group group) {
    return (countActive(group) + 1) * group.priority.weight <= window.getSize();
  }

  /** Leaves out the tries of requests that are answered or seem to hang, which may never end. */
  private int countActive(Group group) {
    return runningRequests.values().stream()
        .filter(request -> request.group == group && !request.result.isDone())
        .filter(request -> tickCount - request.sendTick < MAX_ACTIVE_TICKS)
        .mapToInt(request -> request.runningWorkers.size())
        .sum();
  }

  private Optional<WorkerSession> selectWorker(Request request, List<WorkerSession> candidates) {
    return candidates.stream()
        .filter(worker -> getRunningCount(worker) < MAX_REQUESTS_PER_WORKER)
        .filter(request::isUntriedOn)
        .min(
            Comparator.comparing((WorkerSession worker) -> !worker.isPreferred())
                .thenComparing(worker -> !request.group.outcomesByWorker.getOrDefault(worker, true))
                .thenComparingInt(this::getRunningCount));
  }

  private int getRunningCount(WorkerSession worker) {
    return runningCounts.getOrDefault(worker, 0);
  }

  private void sendToWorker(Request request, WorkerSession worker) {
    request.sendTick = tickCount;
    request.hedgeTick =
        tickCount
            + ((long) request.group.priority.firstHedgeTicks
                << Math.min(2 * request.runningWorkers.size(), 20));
    request.runningWorkers.add(worker);
    request.group.runningCount++;
    runningCounts.merge(worker, 1, Integer::sum);
    runningRequests.put(request.command.requestId(), request);
    worker.sendCommand(request.command);
  }

  /** Returns whether {@code worker} was running {@code request}. */
  private boolean releaseWorker(Request request, WorkerSession worker) {
    if (!request.runningWorkers.remove(worker)) return false;
    request.group.runningCount--;
    runningCounts.computeIfPresent(worker, (_, count) -> count == 1 ? null : count - 1);
    if (request.runningWorkers.isEmpty()) runningRequests.remove(request.command.requestId());
    return true;
  }
}
