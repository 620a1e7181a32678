package dev.weir.testkit.verification;

import static dev.weir.testkit.verification.Checks.checkThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.runtime.read.ReadCall;
import dev.weir.runtime.read.ReadResult;
import dev.weir.testkit.simulation.Publication;
import dev.weir.testkit.simulation.ReadClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * A client that reads accounts of a {@link LedgerJob}. It checks that each answer names a visible
 * checkpoint, at least the demanded one, and equals the account's row at that checkpoint.
 */
final class AccountReader {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Duration READ_INTERVAL = Duration.ofMillis(60);

  private final ScriptedRun run;
  private final ReadClient client;
  private long lastCheckpoint;
  private int answerCount;
  private Duration longestRead = Duration.ZERO;

  AccountReader(ScriptedRun run) {
    this.run = run;
    client = new ReadClient(run.cluster);
  }

  long getLastCheckpoint() {
    return lastCheckpoint;
  }

  int getAnswerCount() {
    return answerCount;
  }

  /** Returns the longest time to an answer in {@link #startReads}, with all repetitions. */
  Duration getLongestRead() {
    return longestRead;
  }

  /** Reads random accounts in the background, each through random workers until it is answered. */
  void startReads() {
    run.loop.scheduleAction(
        0,
        () -> {
          while (true) {
            long account = run.loop.getRandom().nextLong(run.settings.accountCount() + 1);
            long startNanos = run.loop.getNanos();
            while (!(readAccount(
                        run.loop.getRandom().drawElement(run.workers), account, lastCheckpoint)
                    .orElse(null)
                instanceof ReadResult.Answer)) {
              run.loop.sleepFor(READ_INTERVAL.toNanos());
              recordDuration(startNanos);
            }
            recordDuration(startNanos);
            run.loop.sleepFor(READ_INTERVAL.toNanos());
          }
        });
  }

  private void recordDuration(long startNanos) {
    Duration duration = Duration.ofNanos(run.loop.getNanos() - startNanos);
    if (duration.compareTo(longestRead) > 0) longestRead = duration;
  }

  ReadCall createCall(long account, long minCheckpoint) {
    return new ReadCall(
        run.job.getName(), "account", Long.toString(account), null, minCheckpoint, null);
  }

  Optional<ReadResult> readAccount(String workerName, long account, long minCheckpoint) {
    Optional<ReadResult> result = client.readState(workerName, createCall(account, minCheckpoint));
    switch (result.orElse(null)) {
      case ReadResult.Answer answer -> checkAnswer(parseAnswer(answer), account, minCheckpoint);
      case ReadResult.Refusal refusal ->
          checkThat(
              refusal.reason() == ReadResult.Reason.UNAVAILABLE, "A read has got %s", refusal);
      case null, default -> {}
    }
    return result;
  }

  static JsonNode parseAnswer(ReadResult.Answer answer) {
    try {
      return JSON.readTree(answer.json());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void checkAnswer(JsonNode answer, long account, long minCheckpoint) {
    long checkpoint = answer.required("checkpoint").longValue();
    checkThat(checkpoint >= minCheckpoint, "%s precedes checkpoint %d", answer, minCheckpoint);
    List<Publication> publications =
        run.job.getSink().getPublications().stream()
            .filter(publication -> publication.commit().checkpoint() <= checkpoint)
            .toList();
    checkThat(
        !publications.isEmpty() && publications.getLast().commit().checkpoint() == checkpoint,
        "%s names a checkpoint that is not visible",
        answer);
    List<Object> expected =
        publications.reversed().stream()
            .flatMap(publication -> publication.getRows("accounts").stream())
            .filter(row -> row.getFirst().equals(account))
            .findFirst()
            .orElse(List.of(account, 0L, 0L, 0L));
    List<Long> actual = answer.required("value").valueStream().map(JsonNode::longValue).toList();
    checkThat(expected.equals(actual), "%s differs from the published row %s", answer, expected);
    lastCheckpoint = Math.max(lastCheckpoint, checkpoint);
    answerCount++;
  }
}
