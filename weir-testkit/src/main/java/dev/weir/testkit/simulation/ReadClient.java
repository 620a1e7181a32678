package dev.weir.testkit.simulation;

import dev.weir.runtime.read.ReadCall;
import dev.weir.runtime.read.ReadResult;
import dev.weir.runtime.read.ReadService;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Sends reads of state to workers, whose URLs are their names. It blocks the calling action. */
public final class ReadClient {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final Duration ROUND_TRIP = Duration.ofMillis(2);

  private final SimulatedCluster cluster;

  public ReadClient(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Returns nothing if the worker is down or silent. No cut route affects a client. */
  public Optional<ReadResult> sendRead(String workerName, ReadCall call) {
    SimulatedNode node =
        cluster.getNodes().stream()
            .filter(other -> other.name.equals(workerName))
            .findAny()
            .orElseThrow();
    SimulatedProcess process = node.process;
    ReadService reads = node.reads;
    CompletableFuture<ReadResult> result =
        process == null || reads == null
            ? new CompletableFuture<>()
            : CompletableFuture.completedFuture(call)
                .thenComposeAsync(
                    _ -> reads.readState(call, process.getBlockingExecutor()),
                    process.getBlockingExecutor());
    cluster.getLoop().sleepFor(ROUND_TRIP.toNanos());
    cluster
        .getLoop()
        .waitUntil(() -> result.isDone() || process == null || !process.isAlive(), TIMEOUT);
    return result.isDone() ? Optional.of(result.join()) : Optional.empty();
  }

  /** Like {@link #sendRead}, and follows one redirect. */
  public Optional<ReadResult> readState(String workerName, ReadCall call) {
    return sendRead(workerName, call)
        .flatMap(
            result ->
                result instanceof ReadResult.Redirect(String owner)
                    ? sendRead(owner, call)
                    : Optional.of(result));
  }
}
