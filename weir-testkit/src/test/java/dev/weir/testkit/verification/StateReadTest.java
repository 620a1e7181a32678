package dev.weir.testkit.verification;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.read.ReadCall;
import dev.weir.runtime.read.ReadResult;
import dev.weir.runtime.read.ReadResult.Reason;
import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.FaultInjector;
import dev.weir.testkit.simulation.ReadClient;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class StateReadTest {
  private static final Duration STEP_TIME = Duration.ofSeconds(6);

  private static ScenarioSettings createSettings(long diskBudgetBytes) {
    return ScriptedRun.createSettings(
        new ClusterSettings(2, 3, 1, 16 << 20, diskBudgetBytes, 64 << 20),
        /* parallelism= */ 6,
        /* minWorkerCount= */ 2,
        /* partitionCount= */ 3,
        Duration.ofMillis(500),
        /* entryCount= */ 1000);
  }

  @ParameterizedTest(name = "diskBudgetBytes={0}")
  @ValueSource(longs = {0, 64 << 20})
  void answersFromPublishedCheckpointsUnderRandomFaults(long diskBudgetBytes) {
    ScriptedRun.runSeeds(
        createSettings(diskBudgetBytes),
        run -> {
          List<AccountReader> readers = List.of(new AccountReader(run), new AccountReader(run));
          readers.forEach(AccountReader::startReads);
          new FaultInjector(run.cluster).startFaults(Duration.ofSeconds(60));
          for (int count = 0; count < 12; count++) {
            run.loop.scheduleAction(0, run.operator::runOperation);
            run.loop.sleepFor(STEP_TIME.toNanos());
            var _ = run.operator.superviseJob();
          }
          run.loop.sleepFor(FaultInjector.getMaxFaultDuration().toNanos());
          int answerCount = readers.getFirst().getAnswerCount();
          run.waitUntil(
              "answers after the faults",
              () -> readers.getFirst().getAnswerCount() > answerCount + 50);
        });
  }

  @Test
  void continuesThroughRecoveryLeaderChangeRescaleUpgradeAndStop() {
    ScriptedRun.runSeeds(
        createSettings(64 << 20),
        run -> {
          AccountReader reader = new AccountReader(run);
          reader.startReads();
          List<Runnable> steps =
              List.of(
                  () -> run.cluster.crashNode("worker0", STEP_TIME.toNanos()),
                  () -> run.cluster.crashNode(run.getLeaderName(), STEP_TIME.toNanos()),
                  () ->
                      assertThat(
                              run.client.sendRequest(
                                  control -> control.rescaleJob("ledger", 7).thenApply(_ -> true),
                                  STEP_TIME))
                          .isPresent(),
                  () -> assertThat(run.operator.upgradeJob(5, "/next")).isTrue(),
                  () ->
                      assertThat(
                              run.client.sendRequest(
                                  control -> control.stopJob("ledger"), STEP_TIME))
                          .isPresent());
          for (Runnable step : steps) {
            long checkpoint = reader.getLastCheckpoint();
            run.loop.sleepFor(STEP_TIME.toNanos());
            step.run();
            run.loop.sleepFor(STEP_TIME.toNanos());
            assertThat(reader.getLastCheckpoint()).isGreaterThan(checkpoint);
          }
          assertThat(reader.getLastCheckpoint())
              .isEqualTo(run.job.findLastCommit().orElseThrow().checkpoint());
          assertThat(reader.getLongestRead()).isLessThan(Duration.ofMillis(1500));
        });
  }

  @Test
  void hidesSavedCheckpointUntilItIsPublished() {
    ScriptedRun.runSeeds(
        createSettings(0),
        run -> {
          AccountReader reader = new AccountReader(run);
          reader.startReads();
          run.job.getSink().setRefusesCommits(true);
          run.loop.sleepFor(STEP_TIME.toNanos());
          long published = run.job.findLastCommit().orElseThrow().checkpoint();
          assertThat(run.getJobStatus().latestCheckpoint()).isGreaterThan(published);
          assertThat(reader.getLastCheckpoint()).isEqualTo(published);
          assertRefusal(
              reader.readAccount("worker0", 1, published + 1),
              Reason.UNAVAILABLE,
              "min_checkpoint");
          run.job.getSink().setRefusesCommits(false);
          run.waitUntil("a later answer", () -> reader.getLastCheckpoint() > published);
        });
  }

  @Test
  void cutOffWorkerServesNeitherBelowMinCheckpointNorIndefinitely() {
    ScriptedRun.runSeeds(
        createSettings(64 << 20),
        run -> {
          AccountReader reader = new AccountReader(run);
          ReadClient client = new ReadClient(run.cluster);
          long account = findAccountOfFirstWorker(reader, client);
          for (String coordinator : List.of("coordinator0", "coordinator1"))
            run.cluster.cutRoute(coordinator, "worker0", Duration.ofMinutes(1).toNanos());
          run.cluster.pauseNode("worker0", Duration.ofSeconds(4));
          run.loop.sleepFor(Duration.ofSeconds(5).toNanos());
          assertThat(reader.readAccount("worker1", account, 0))
              .containsInstanceOf(ReadResult.Answer.class);
          assertRefusal(
              reader.readAccount("worker0", account, reader.getLastCheckpoint()),
              Reason.UNAVAILABLE,
              "min_checkpoint");
          run.loop.sleepFor(STEP_TIME.toNanos());
          assertRefusal(reader.readAccount("worker0", account, 0), Reason.UNAVAILABLE, "leader");
        });
  }

  @Test
  void workerThatIsCutOffWithTheLeaderStopsAnswering() {
    ScriptedRun.runSeeds(
        createSettings(64 << 20),
        run -> {
          AccountReader reader = new AccountReader(run);
          ReadClient client = new ReadClient(run.cluster);
          long account = findAccountOfFirstWorker(reader, client);
          long cutNanos = Duration.ofMinutes(1).toNanos();
          List<String> zone = List.of(run.getLeaderName(), "worker0");
          for (String node : zone) {
            run.cluster.getService("metadata").startOutage(node, cutNanos);
            for (String other : List.of("coordinator0", "coordinator1", "worker1", "worker2")) {
              if (zone.contains(other)) continue;
              run.cluster.cutRoute(node, other, cutNanos);
              run.cluster.cutRoute(other, node, cutNanos);
            }
          }
          run.loop.sleepFor(Duration.ofSeconds(20).toNanos());
          assertRefusal(
              client.sendRead("worker0", reader.createCall(account, 0)),
              Reason.UNAVAILABLE,
              "leader");
        });
  }

  private static long findAccountOfFirstWorker(AccountReader reader, ReadClient client) {
    return LongStream.range(0, 100)
        .filter(
            key ->
                client.sendRead("worker0", reader.createCall(key, 0)).orElseThrow()
                    instanceof ReadResult.Answer)
        .findFirst()
        .orElseThrow();
  }

  @Test
  void refusesUnknownNamesAndSendsNothingWithoutReaders() {
    ScriptedRun.runSeeds(
        createSettings(0),
        run -> {
          ReadClient client = new ReadClient(run.cluster);
          AtomicInteger messageCount = new AtomicInteger();
          run.cluster.addFrameObserver(
              (_, frame) -> {
                if (new String(frame, 0, Math.min(frame.length, 40), ISO_8859_1)
                    .contains("Reads\n")) messageCount.incrementAndGet();
              });
          run.loop.sleepFor(STEP_TIME.toNanos());
          assertThat(messageCount).hasValue(0);
          assertRefusal(
              client.readState("worker0", new ReadCall("absent", "account", "1", null, 0, null)),
              Reason.NOT_FOUND,
              "no job absent");
          assertRefusal(
              client.readState("worker0", new ReadCall("ledger", "absent", "1", null, 0, null)),
              Reason.NOT_FOUND,
              "[account]");
          assertRefusal(
              client.readState("worker0", new ReadCall("ledger", "account", "1.5", null, 0, null)),
              Reason.INVALID,
              "Invalid key");
          assertRefusal(
              client.readState("worker0", new ReadCall("ledger", "account", "1", null, 999, "old")),
              Reason.JOB_REPLACED,
              "not comparable");
          run.loop.sleepFor(Duration.ofSeconds(75).toNanos());
          assertThat(messageCount.getAndSet(0)).isPositive();
          run.loop.sleepFor(STEP_TIME.toNanos());
          assertThat(messageCount).hasValue(0);
        });
  }

  private static void assertRefusal(Optional<ReadResult> result, Reason reason, String text) {
    assertThat(result.orElseThrow())
        .isInstanceOfSatisfying(
            ReadResult.Refusal.class,
            refusal -> {
              assertThat(refusal.message()).contains(text);
              assertThat(refusal.reason()).isEqualTo(reason);
            });
  }
}
