package dev.weir.benchmarks.meter;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.client.internal.ReadRoutes;
import dev.weir.state.KeyGroups;
import dev.weir.tools.load.Fleet;
import dev.weir.tools.verify.ReadChecker;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/**
 * Reads random meters at a fixed rate. A read's latency counts from the time at which it was due,
 * so a stall also delays the reads behind it.
 */
final class ReadLoad {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int THREADS_PER_WORKER = 16;
  private static final int CHECKED_READ_PERIOD = 499;
  private static final int OK = 200;

  /** A tenth of the reads goes to this many meters. */
  private static final int HOT_METER_COUNT = 100;

  /** What all phases of a run share. The imported history has no rows, so it ends at liveStart. */
  record Target(
      ReadRoutes routes, String token, Fleet fleet, Instant liveStart, ReadChecker checker) {}

  private final Target target;
  private final int rate;
  private final Instant firstTime;
  private final Instant lastTime;
  private final boolean hasRange;
  private final String pathPrefix;
  private final int[] latencyMicros;
  private final Map<Integer, LongAdder> countsByStatus = new ConcurrentSkipListMap<>();
  private final List<FutureTask<Boolean>> threads = new ArrayList<>();

  /** Each read has the {@code windowCount} windows up to the first live one; 0 means no range. */
  ReadLoad(Target target, int rate, int windowCount, Duration duration) {
    latencyMicros = new int[Math.toIntExact(rate * duration.toSeconds())];
    this.target = target;
    this.rate = rate;
    hasRange = windowCount > 0;
    lastTime = target.liveStart();
    firstTime = lastTime.minus(PacedScenario.WINDOW.multipliedBy(windowCount)).plusMillis(1);
    pathPrefix =
        "/api/v1/jobs/meter/reads/meter?"
            + (hasRange ? "from=%s&to=%s&".formatted(firstTime, lastTime) : "")
            + "key=";
  }

  void startReads() {
    long startNanos = System.nanoTime();
    List<String> workerUrls = target.routes().workerUrls();
    for (int worker = 0; worker < workerUrls.size() && rate > 0; worker++) {
      String url = workerUrls.get(worker);
      AtomicInteger nextIndex = new AtomicInteger(worker);
      for (int count = 0; count < THREADS_PER_WORKER; count++) {
        SplittableRandom random = new SplittableRandom(startNanos + threads.size());
        threads.add(new FutureTask<>(() -> sendReads(url, nextIndex, startNanos, random)));
        Thread.ofPlatform().daemon().name("reads").start(threads.getLast());
      }
    }
  }

  private long drawMeterId(String workerUrl, SplittableRandom random) {
    Fleet fleet = target.fleet();
    while (true) {
      long meterId =
          fleet.computeMeterId(
              random.nextInt(random.nextInt(10) == 0 ? HOT_METER_COUNT : fleet.meterCount()));
      if (target.routes().findWorkerUrl(KeyGroups.hashLongKey(meterId)).equals(workerUrl))
        return meterId;
    }
  }

  /** Each worker has its own threads, so that its pause delays no read of another. */
  private boolean sendReads(
      String workerUrl, AtomicInteger nextIndex, long startNanos, SplittableRandom random)
      throws IOException {
    int workerCount = target.routes().workerUrls().size();
    try (ReadConnections connections = new ReadConnections(target.token())) {
      for (int index; (index = nextIndex.getAndAdd(workerCount)) < latencyMicros.length; ) {
        long dueNanos = startNanos + index * Duration.ofSeconds(1).toNanos() / rate;
        long meterId = drawMeterId(workerUrl, random);
        while (dueNanos - System.nanoTime() > 0)
          LockSupport.parkNanos(dueNanos - System.nanoTime());
        int status = connections.sendRequest(workerUrl, pathPrefix + meterId);
        latencyMicros[index] = (int) ((System.nanoTime() - dueNanos) / 1000);
        LongAdder count = countsByStatus.computeIfAbsent(status, _ -> new LongAdder());
        if (status != OK && count.sum() == 0)
          System.out.println(status + " " + new String(connections.copyBody(), UTF_8));
        count.increment();
        if (status == OK && index % CHECKED_READ_PERIOD == 0)
          recordAnswer(meterId, JSON.readTree(connections.copyBody()));
      }
    }
    return true;
  }

  private void recordAnswer(long meterId, JsonNode answer) {
    long firstLiveStart =
        Math.floorDiv(lastTime.toEpochMilli(), PacedScenario.WINDOW.toMillis())
            * PacedScenario.WINDOW.toMillis();
    target
        .checker()
        .recordAnswer(
            meterId,
            answer.required("checkpoint").longValue(),
            hasRange ? firstLiveStart : Long.MAX_VALUE,
            lastTime.toEpochMilli(),
            answer.required("value"));
  }

  /** Waits for the end of the reads, and adds their figures. */
  void finishReads(Report report) throws ExecutionException, InterruptedException {
    for (FutureTask<Boolean> thread : threads) thread.get();
    long answerCount = countsByStatus.getOrDefault(OK, new LongAdder()).sum();
    if (rate == 0) return;
    int[] sorted = Arrays.stream(latencyMicros).sorted().toArray();
    report
        .addValue("answers", answerCount)
        .addValue("statuses", countsByStatus.toString())
        .addValue("p50_ms", sorted[(int) (sorted.length * 0.5)] / 1e3)
        .addValue("p99_ms", sorted[(int) (sorted.length * 0.99)] / 1e3)
        .addValue("p999_ms", sorted[(int) (sorted.length * 0.999)] / 1e3)
        .addValue("max_ms", sorted[sorted.length - 1] / 1e3);
  }
}
