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

/** A write takes 100 s on any worker, which fails its probes meanwhile. */
final class SaturatedLinkTest {
  private final CopyingCluster run = new CopyingCluster(2);
  private String writerName = "";
  private int writeCount;

  /** At 2,000 bytes/s, the thresholds of 10, 20, 40 and 80 s each cost one write. */
  @ParameterizedTest
  @CsvSource({", 1", "125000, 1", "32000, 1", "16000, 2", "2000, 5"})
  void restartsWriteOnlyWhileItsRateIsBelowTheThreshold(
      @Nullable Long bytesPerSecond, int expectedWriteCount) {
    Sink sink =
        interceptMethod(
            Sink.class,
            run.sink,
            "checkReachable",
            (_, original) -> {
              if (writerName.equals(run.loop.getCurrentProcess().getNodeName()))
                throw new IOException("The probe timed out");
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
              int writeNumber = ++writeCount;
              writerName = run.loop.getCurrentProcess().getNodeName();
              run.sleepFor(Duration.ofSeconds(100));
              if (writeNumber == writeCount) writerName = "";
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
