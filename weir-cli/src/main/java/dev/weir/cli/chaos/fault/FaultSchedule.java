package dev.weir.cli.chaos.fault;

import dev.weir.cli.chaos.check.JobMonitor;
import dev.weir.cli.chaos.cluster.ChaosCluster;
import dev.weir.cli.chaos.cluster.ChaosCluster.Role;
import dev.weir.cli.chaos.cluster.FillableDisk;
import dev.weir.cli.console.Formats;
import dev.weir.cli.http.ApiClient;
import dev.weir.servers.ServerProcess;
import dev.weir.tools.io.ParallelTasks;
import dev.weir.tools.io.VerificationException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Injects faults in rounds. A round has at most one fault of each group, and they overlap. After it
 * everything is repaired, and the job must publish again. The seed decides the faults and their
 * order, not their timing relative to the job.
 *
 * <p>Invariant: a fault that waits for the job's progress leaves a coordinator and a worker that
 * can make it, once the other faults of the round have ended.
 */
public final class FaultSchedule {
  private static final long MAX_START_DELAY_MILLIS = 1500;
  private static final int ROUNDS_PER_FULL_OUTAGE = 30;

  /** Draws each of its faults once before it repeats any. */
  private final class FaultGroup {
    private final List<Fault> faults;
    private final double probability;
    private final List<Fault> remainingFaults = new ArrayList<>();

    FaultGroup(List<Fault> faults, double probability) {
      this.faults = faults;
      this.probability = probability;
    }

    Optional<Fault> drawFault() {
      if (faults.isEmpty() || random.nextDouble() >= probability) return Optional.empty();
      if (remainingFaults.isEmpty()) {
        remainingFaults.addAll(faults);
        Collections.shuffle(remainingFaults, random);
      }
      return Optional.of(remainingFaults.removeLast());
    }
  }

  private final ChaosCluster cluster;
  private final JobMonitor monitor;
  private final Random random;
  private final Duration maxOutage;
  private final Consumer<String> printer;
  private final List<FaultGroup> groups = new ArrayList<>();
  private final AtomicInteger zombieCount = new AtomicInteger();
  private final AtomicInteger skippedCount = new AtomicInteger();
  private final AtomicInteger finishedCount = new AtomicInteger();

  /** {@code disksByName} are the disks that can be filled. */
  public FaultSchedule(
      ChaosCluster cluster,
      JobMonitor monitor,
      String jobName,
      Map<String, FillableDisk> disksByName,
      long seed,
      Duration maxOutage,
      Consumer<String> printer) {
    this.cluster = cluster;
    this.monitor = monitor;
    this.random = new Random(seed);
    this.maxOutage = maxOutage;
    this.printer = printer;
    List<Fault> workerFaults = NodeFaults.listFaults(Role.WORKER);
    workerFaults.add(NetworkFaults.createIsolationFault(Role.WORKER));
    workerFaults.add(NetworkFaults.createWorkerLinkFault());
    // A worker cannot start on a full disk, so this excludes the other faults of workers.
    workerFaults.add(new Fault("fill disk", context -> fillDisks(context, disksByName)));
    List<Fault> coordinatorFaults = NodeFaults.listFaults(Role.COORDINATOR);
    coordinatorFaults.add(NetworkFaults.createIsolationFault(Role.COORDINATOR));
    Fault rescale = new Fault("rescale", context -> rescaleJob(context, jobName));
    groups.add(new FaultGroup(workerFaults, 0.9));
    groups.add(new FaultGroup(coordinatorFaults, 0.55));
    groups.add(new FaultGroup(NetworkFaults.listTimedFaults(cluster), 0.65));
    groups.add(new FaultGroup(ServerFaults.listFaults(cluster.getServers()), 0.5));
    groups.add(new FaultGroup(List.of(rescale), 0.1));
  }

  public void injectFaults(int faultCount) throws IOException, InterruptedException {
    int fullOutageRound = 2 + random.nextInt(3);
    for (int round = 0; finishedCount.get() < faultCount; round++) {
      List<Fault> faults =
          round % ROUNDS_PER_FULL_OUTAGE == fullOutageRound
              ? List.of(ServerFaults.createFullOutageFault())
              : groups.stream().flatMap(group -> group.drawFault().stream()).toList();
      runRound(faults.subList(0, Math.min(faults.size(), faultCount - finishedCount.get())));
      for (ServerProcess process : cluster.listProcesses()) {
        if (!process.isAlive()) {
          throw new VerificationException(
              "the process in %s exited without a fault".formatted(process.getDataDirectory()));
        }
      }
      monitor.waitForProgress();
    }
  }

  /** Returns how often a node acted again after its epoch was replaced. */
  public int getZombieCount() {
    return zombieCount.get();
  }

  /** Returns how many full-disk faults were drawn and could not be injected. */
  public int getSkippedCount() {
    return skippedCount.get();
  }

  private void runRound(List<Fault> faults) throws IOException, InterruptedException {
    List<ParallelTasks.Task> tasks = new ArrayList<>();
    for (Fault fault : faults) {
      FaultContext context =
          new FaultContext(cluster, monitor, new Random(random.nextLong()), maxOutage, zombieCount);
      tasks.add(() -> runFault(fault, context));
    }
    if (!tasks.isEmpty()) ParallelTasks.runTasks(tasks, tasks.size());
  }

  private void runFault(Fault fault, FaultContext context) throws IOException {
    long startNanos = System.nanoTime();
    String outcome = "did not end";
    try {
      Thread.sleep(context.random().nextLong(MAX_START_DELAY_MILLIS));
      startNanos = System.nanoTime();
      outcome = fault.action().injectFault(context);
    } catch (InterruptedException _) {
      throw new InterruptedIOException("Interrupted during the fault: " + fault.name());
    } finally {
      String duration = Formats.formatMillis((System.nanoTime() - startNanos) / 1_000_000);
      printer.accept(
          "fault %d: %s (%s), %s"
              .formatted(finishedCount.incrementAndGet(), fault.name(), outcome, duration));
    }
  }

  private String fillDisks(FaultContext context, Map<String, FillableDisk> disksByName)
      throws IOException {
    if (disksByName.isEmpty()) {
      skippedCount.incrementAndGet();
      return "skipped: this user may not mount a tmpfs";
    }
    Duration duration = context.chooseOutageDuration().plusSeconds(3);
    List<ParallelTasks.Task> tasks = new ArrayList<>();
    disksByName.values().forEach(disk -> tasks.add(() -> disk.fillDisk(duration)));
    ParallelTasks.runTasks(tasks, tasks.size());
    return String.join(", ", disksByName.keySet());
  }

  private static String rescaleJob(FaultContext context, String jobName) throws IOException {
    // Nearly all workers keep a task, so that a large cluster keeps routing through its grid.
    int minParallelism = Math.max(3, context.cluster().listNodes(Role.WORKER).size() - 1);
    int parallelism = context.random().nextInt(minParallelism, minParallelism + 10);
    try (ApiClient client = context.cluster().connectClient(ChaosCluster.LEADER_TIMEOUT)) {
      client.rescaleJob(jobName, parallelism);
    }
    return "parallelism " + parallelism;
  }
}
