package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.control.ClusterControl;
import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.control.RequestException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Answers and placements stay true while the leader or the workers change. */
final class LeaderChangeTest {
  private static final String JOB_NAME = CopyingCluster.JOB_NAME;
  private static final Duration LONG_TIME = Duration.ofHours(1);

  @Test
  void replacedLeaderConfirmsNoCancelAndReportsNoStatus() {
    CopyingCluster run = new CopyingCluster(2);
    run.runScript(
        () -> {
          startJob(run, 2);
          run.sendRequest(control -> control.stopJob(JOB_NAME));
          ClusterControl replaced = run.getLeader();
          run.cluster.getService("metadata").startOutage(run.getLeaderName(), LONG_TIME.toNanos());
          CompletableFuture<Void> earlyCancel = replaced.cancelJob(JOB_NAME);
          run.sleepFor(Duration.ofSeconds(30));
          CompletableFuture<Void> lateCancel = replaced.cancelJob(JOB_NAME);
          CompletableFuture<ClusterStatus> status = replaced.getStatus();
          run.sleepFor(Duration.ofSeconds(1));

          for (CompletableFuture<Void> cancel : List.of(earlyCancel, lateCancel)) {
            assertThat(cancel).isCompletedExceptionally();
            assertThat(((RequestException) cancel.exceptionNow()).getReason())
                .isEqualTo(RequestException.Reason.NOT_LEADER);
          }
          assertThat(status.resultNow().isLeader()).isFalse();
          assertThat(run.getLeader()).isNotSameAs(replaced);
        });
  }

  @Test
  void replacedLeaderThatKeepsWorkerAndKnewNoStandbyIsUnconfirmed() {
    CopyingCluster run = new CopyingCluster(2);
    run.runScript(
        () -> {
          startJob(run, 2);
          ClusterControl replaced = run.getLeader();
          String leader = run.getLeaderName();
          String standby = leader.equals("coordinator0") ? "coordinator1" : "coordinator0";
          run.cluster.restartNode(standby, Duration.ofSeconds(20));
          run.sleepFor(Duration.ofSeconds(15));
          assertThat(run.client.findStatus().orElseThrow().isConfirmedLeader()).isTrue();
          for (String node : List.of(leader, "worker0")) {
            run.cluster.getService("metadata").startOutage(node, LONG_TIME.toNanos());
            run.cluster.cutRoute(node, standby, LONG_TIME.toNanos());
            run.cluster.cutRoute(standby, node, LONG_TIME.toNanos());
          }
          run.sleepFor(Duration.ofSeconds(30));
          CompletableFuture<ClusterStatus> status = replaced.getStatus();
          run.sleepFor(Duration.ofSeconds(1));

          assertThat(status.resultNow().isConfirmedLeader()).isFalse();
        });
  }

  @Test
  void leaderReportsOutageOfMetadataStoreForAll() {
    CopyingCluster run = new CopyingCluster(2);
    run.runScript(
        () -> {
          startJob(run, 2);
          for (String node : List.of("coordinator0", "coordinator1", "worker0", "worker1"))
            run.cluster.getService("metadata").startOutage(node, LONG_TIME.toNanos());
          run.sleepFor(Duration.ofMinutes(1));

          assertThat(run.getStatus().message()).contains("metadata store");
        });
  }

  @Test
  void startsJobAlthoughOneWorkerKeepsRestarting() {
    CopyingCluster run = new CopyingCluster(5);
    run.runScript(
        () -> {
          startJob(run, 5);
          long epoch = run.getStatus().epoch();
          for (String node : List.of(run.getLeaderName(), "worker2", "worker3", "worker4"))
            run.cluster.restartNode(node, LONG_TIME);
          for (int count = 0; count < 6; count++) {
            run.cluster.restartNode("worker1", Duration.ofSeconds(1));
            run.sleepFor(Duration.ofSeconds(5));
          }

          assertThat(run.output.getPublications().getLast().commit().epoch()).isGreaterThan(epoch);
        });
  }

  @Test
  void givesNoTasksToDrainedWorkerThatReconnectsFirst() {
    CopyingCluster run = new CopyingCluster(2);
    run.runScript(
        () -> {
          startJob(run, 2);
          run.sendRequest(control -> control.drainWorker("worker0"));
          run.sleepFor(Duration.ofSeconds(5));
          long epoch = run.getStatus().epoch();
          replaceLeader(run);
          run.sleepFor(Duration.ofSeconds(15));

          assertThat(run.getStatus().epoch()).isEqualTo(epoch + 1);
        });
  }

  @Test
  void drainsWorkerThatHasNotReconnectedYet() {
    CopyingCluster run = new CopyingCluster(2);
    run.runScript(
        () -> {
          startJob(run, 2);
          replaceLeader(run);
          run.sendRequest(control -> control.drainWorker("worker1"));

          assertThat(run.client.findStatus().orElseThrow().workers().getLast().isDraining())
              .isTrue();
        });
  }

  @Test
  void confirmsRescaleThatCancelOvertakes() {
    CopyingCluster run = new CopyingCluster(1);
    run.runScript(
        () -> {
          startJob(run, 2);
          run.cluster.restartNode("worker0", LONG_TIME);
          CompletableFuture<Void> rescale = run.getLeader().rescaleJob(JOB_NAME, 7);
          run.sleepFor(Duration.ofSeconds(5));
          run.sendRequest(control -> control.cancelJob(JOB_NAME));

          assertThat(run.getStatus().settings().parallelism()).isEqualTo(7);
          assertThat(rescale).isCompleted();
        });
  }

  @Test
  void processesNoRecordTwiceInPlannedChanges() {
    CopyingCluster run = new CopyingCluster(2);
    List<Long> processed = new ArrayList<>();
    run.recordObserver = processed::add;
    run.runScript(
        () -> {
          run.addNumbers(6000, Duration.ofSeconds(12));
          run.submitJob(2);
          run.sleepFor(Duration.ofSeconds(2));
          run.output.getService().freezeServer(Duration.ofMillis(500).toNanos());
          run.sendRequest(control -> control.rescaleJob(JOB_NAME, 3));
          for (String node : List.of("worker1", run.getLeaderName())) {
            run.sleepFor(Duration.ofSeconds(3));
            run.output.getService().freezeServer(Duration.ofMillis(500).toNanos());
            var _ = run.cluster.shutDownNode(node, LONG_TIME);
          }

          run.waitForRows(6000);
          assertThat(run.getStatus().epoch()).isEqualTo(4);
          assertThat(processed.size()).isEqualTo(6000);
        });
  }

  private static void startJob(CopyingCluster run, int parallelism) {
    run.addNumbers(10, Duration.ofMillis(1));
    run.submitJob(parallelism);
    run.waitForRows(10);
  }

  /** Returns when the standby leads. It hears of worker1 only some seconds later. */
  private static void replaceLeader(CopyingCluster run) {
    String leader = run.getLeaderName();
    String standby = leader.equals("coordinator0") ? "coordinator1" : "coordinator0";
    run.cluster.cutRoute("worker1", standby, Duration.ofSeconds(4).toNanos());
    run.cluster.restartNode(leader, LONG_TIME);
    run.waitForStatus(_ -> true);
  }
}
