package dev.weir.connectors.kafka.source;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs the blocking calls of a reader outside its task's thread, until each succeeds. */
public final class BackgroundCalls implements AutoCloseable {
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  @FunctionalInterface
  public interface Call<R> {
    R computeResult() throws IOException;
  }

  private final Runnable dataListener;
  private final Function<IOException, String> outageDescriber;
  private volatile @Nullable String outage;
  private volatile boolean isClosed;

  BackgroundCalls(Runnable dataListener) {
    this(dataListener, BackgroundCalls::describeOutage);
  }

  public BackgroundCalls(Runnable dataListener, Function<IOException, String> outageDescriber) {
    this.outageDescriber = outageDescriber;
    this.dataListener = dataListener;
  }

  /** Returns null while {@code call} is pending, and throws its failure. */
  public static <R> @Nullable R findResult(CompletableFuture<R> call) {
    if (!call.isDone()) return null;
    if (call.isCompletedExceptionally() && call.exceptionNow() instanceof RuntimeException failure)
      throw failure;
    return call.join();
  }

  /** Repeats {@code call} after each {@link IOException}, and notifies the listener at its end. */
  <R> CompletableFuture<R> startCall(Call<R> call) {
    return startCall(Duration.ZERO, call);
  }

  public <R> CompletableFuture<R> startCall(Duration firstDelay, Call<R> call) {
    CompletableFuture<R> result = new CompletableFuture<>();
    runAction(
        () -> {
          try {
            Thread.sleep(firstDelay);
            while (!isClosed && !tryCall(call, result)) Thread.sleep(RETRY_DELAY);
          } catch (InterruptedException | RuntimeException | Error failure) {
            result.completeExceptionally(failure);
          }
          if (!isClosed) dataListener.run();
        });
    return result;
  }

  static String describeOutage(IOException failure) {
    return "Cannot load a table from Kafka: " + failure.getMessage();
  }

  void runAction(Runnable action) {
    Thread.ofPlatform().daemon().name("weir-kafka-table").start(action);
  }

  public Optional<String> findOutage() {
    return Optional.ofNullable(outage);
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private <R> boolean tryCall(Call<R> call, CompletableFuture<R> result) {
    try {
      R value = call.computeResult();
      outage = null;
      result.complete(value);
      return true;
    } catch (IOException exception) {
      outage = outageDescriber.apply(exception);
      return false;
    }
  }
}
