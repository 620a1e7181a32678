package dev.weir.testkit.verification;

import static dev.weir.testkit.verification.CopyingCluster.interceptMethod;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.sink.Sink;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import java.io.IOException;
import java.time.Duration;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first write takes 100 s, and its worker fails its probes meanwhile. */
final class SaturatedLinkTest {
  private final CopyingCluster run = new CopyingCluster(2);
  private String writerName = "";
  private int writeCount;

  /** The other worker's link is faster by {@code speedFactor}. */
  @ParameterizedTest
  @CsvSource({
    ", 100, 1",
    "125000, 100, 1",
    "32000, 1, 1",
    "16000, 1, 1",
    "2000, 1, 1",
    "32000, 3, 1",
    "32000, 8, 2",
    "2000, 100, 2"
  })
  void restartsWriteOnlyIfAnotherWorkerIsMuchFaster(
      @Nullable Long bytesPerSecond, int speedFactor, int expectedWriteCount) {
    Sink sink =
        interceptMethod(
            Sink.class,
            run.sink,
            "checkReachable",
            (arguments, original) -> {
              if (writerName.equals(run.loop.getCurrentProcess().getNodeName()))
                throw new IOException("The probe timed out");
              if (arguments.length > 1)
                run.sleepFor(
                    Duration.ofMillis(1000L * (int) arguments[1] / (bytesPerSecond * speedFactor)));
              return original.call();
            });
    run.sink =
        interceptMethod(
            Sink.class,
            sink,
            "openSession",
            (_, openSession) ->
                interceptMethod(
                    SinkSession.class,
                    (SinkSession) openSession.call(),
                    "beginTransaction",
                    (_, begin) -> delayWrites((SinkTransaction) begin.call(), bytesPerSecond)));
    run.runScript(
        () -> {
          run.addNumbers(1, Duration.ofSeconds(1));
          run.submitJob(2);
          run.sleepFor(Duration.ofMinutes(5));
          run.waitForRows(1);

          assertThat(writeCount).isEqualTo(expectedWriteCount);
        });
  }

  private SinkTransaction delayWrites(SinkTransaction transaction, @Nullable Long bytesPerSecond) {
    SinkTransaction delayed =
        interceptMethod(
            SinkTransaction.class,
            transaction,
            "writeShards",
            (_, original) -> {
              if (++writeCount > 1) return original.call();
              writerName = run.loop.getCurrentProcess().getNodeName();
              run.sleepFor(Duration.ofSeconds(100));
              writerName = "";
              return original.call();
            });
    return interceptMethod(
        SinkTransaction.class,
        delayed,
        "countDeliveredBytes",
        (_, original) ->
            bytesPerSecond == null
                ? original.call()
                : OptionalLong.of(
                    bytesPerSecond * Duration.ofNanos(run.loop.getNanos()).toSeconds()));
  }
}
