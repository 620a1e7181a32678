package dev.weir.cli.chaos.check;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.http.ApiJson;
import dev.weir.client.ReadException;
import dev.weir.client.StateAnswer;
import dev.weir.client.StateClient;
import dev.weir.client.StateQuery;
import dev.weir.tools.io.VerificationException;
import dev.weir.tools.load.Fleet;
import dev.weir.tools.load.Schedule;
import java.io.IOException;
import java.io.Writer;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Reads meters in the background while faults occur, and records the answers for {@code weir verify
 * --reads}.
 */
public final class ReadRecorder implements AutoCloseable {
  /** The timeout of the client. A read that exceeds it is counted, and is no violation. */
  public static final Duration READ_TIMEOUT = Duration.ofSeconds(5);

  private static final int THREAD_COUNT = 4;
  private static final int METER_COUNT = 256;
  private static final int TOO_MANY_REQUESTS = 429;
  private static final Duration READ_INTERVAL = Duration.ofMillis(40);
  private static final Instant FIRST_TIME =
      Instant.parse(Schedule.DEFAULT_START).minus(Duration.ofHours(1));
  private static final Instant LAST_TIME = FIRST_TIME.plus(Duration.ofDays(30));

  private record RecordedRead(long key, String from, String to, long checkpoint, JsonNode value) {}

  private final StateClient client;
  private final Fleet fleet;
  private final Writer writer;
  private final AtomicLong answerCount = new AtomicLong();
  private final List<Thread> threads = new ArrayList<>();
  private final AtomicLong highestCheckpoint = new AtomicLong();
  private final AtomicLong unansweredCount = new AtomicLong();
  private volatile boolean isStopped;
  private volatile @Nullable String violation;

  /** Takes over {@code client}, and starts to read. */
  public ReadRecorder(StateClient client, Fleet fleet, Path file) throws IOException {
    writer = Files.newBufferedWriter(file);
    this.client = client;
    this.fleet = fleet;
    for (int index = 0; index < THREAD_COUNT; index++) {
      SplittableRandom random = new SplittableRandom(fleet.seed() + index);
      threads.add(Thread.ofPlatform().daemon().start(() -> readMeters(random)));
    }
  }

  private void readMeters(SplittableRandom random) {
    try {
      while (!isStopped) {
        readMeter(fleet.computeMeterId(random.nextInt(Math.min(METER_COUNT, fleet.meterCount()))));
        Thread.sleep(READ_INTERVAL);
      }
    } catch (IOException | InterruptedException | RuntimeException exception) {
      violation = "a read of state failed: " + exception;
    }
  }

  private void readMeter(long meterId) throws IOException, InterruptedException {
    long earlierCheckpoint = highestCheckpoint.get();
    StateAnswer answer;
    try {
      answer =
          client.readState(StateQuery.forKey("meter", meterId).withRange(FIRST_TIME, LAST_TIME));
    } catch (ReadException refusal) {
      if (refusal.getStatus() != HttpURLConnection.HTTP_UNAVAILABLE
          && refusal.getStatus() != TOO_MANY_REQUESTS) throw refusal;
      unansweredCount.incrementAndGet();
      return;
    }
    if (answer.checkpoint() < earlierCheckpoint) {
      throw new VerificationException(
          "checkpoint=%d follows an answer from %d"
              .formatted(answer.checkpoint(), earlierCheckpoint));
    }
    highestCheckpoint.accumulateAndGet(answer.checkpoint(), Math::max);
    answerCount.incrementAndGet();
    RecordedRead read =
        new RecordedRead(
            meterId,
            FIRST_TIME.toString(),
            LAST_TIME.toString(),
            answer.checkpoint(),
            answer.value());
    writer.write(ApiJson.formatJson(read) + "\n");
  }

  /** Completes the file, and returns a summary or throws the first violation. */
  public String stopReads() throws IOException, InterruptedException {
    isStopped = true;
    for (Thread thread : threads) thread.join();
    writer.flush();
    String failure = violation;
    if (failure != null) throw new VerificationException(failure);
    if (answerCount.get() == 0) throw new VerificationException("no read of state was answered");
    return "%d reads of state were answered and none went back; %d had no answer within %d s"
        .formatted(answerCount.get(), unansweredCount.get(), READ_TIMEOUT.toSeconds());
  }

  @Override
  public void close() throws IOException {
    isStopped = true;
    client.close();
    writer.close();
  }
}
