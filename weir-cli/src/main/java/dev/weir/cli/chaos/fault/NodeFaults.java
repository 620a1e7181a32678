package dev.weir.cli.chaos.fault;

import dev.weir.cli.chaos.cluster.ChaosCluster.Role;
import dev.weir.cli.chaos.cluster.Node;
import dev.weir.runtime.platform.ProtocolStep;
import dev.weir.tools.io.VerificationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/** Kills and pauses of coordinators and workers, at random times and at each protocol step. */
final class NodeFaults {
  /** These occur only in a recovery, so a fault at one of them is a failure during a recovery. */
  private static final Set<ProtocolStep> RECOVERY_STEPS =
      EnumSet.of(
          ProtocolStep.EPOCH_RAISED, ProtocolStep.TASK_RESTORING, ProtocolStep.SESSION_OPENING);

  private static final Duration RESET_INTERVAL = Duration.ofSeconds(8);

  /** A slow worker runs for 5% of the time, and no pause is long enough to count as a loss. */
  private static final Duration SLOW_RUN_TIME = Duration.ofMillis(25);

  private static final Duration SLOW_PAUSE_TIME = SLOW_RUN_TIME.multipliedBy(19);

  /** Long enough for the job to fall behind and for the probes that follow. */
  private static final Duration MIN_SLOW_DURATION = Duration.ofSeconds(10);

  private NodeFaults() {}

  static List<Fault> listFaults(Role role) {
    String roleName = role.getCommandName();
    List<Fault> faults = new ArrayList<>();
    faults.add(
        new Fault(
            "kill " + roleName,
            context -> killNode(context, role, context.chooseActiveNode(role))));
    faults.add(
        new Fault(
            "pause " + roleName, context -> pauseNode(context, context.chooseActiveNode(role))));
    faults.add(new Fault("pause " + roleName + " briefly", context -> pauseBriefly(context, role)));
    faults.add(new Fault("shut down " + roleName, context -> shutDownNode(context, role)));
    if (role == Role.WORKER) faults.add(new Fault("slow worker", NodeFaults::slowDownWorker));
    for (ProtocolStep step : ProtocolStep.values()) {
      if (findRole(step) != role || step.isPartOfSwitch()) continue;
      faults.add(
          new Fault(
              "kill %s at %s".formatted(roleName, step),
              context -> killNode(context, role, fireTrigger(context, step, "kill"))));
      faults.add(
          new Fault(
              "pause %s at %s".formatted(roleName, step),
              context -> pauseNode(context, fireTrigger(context, step, "pause"))));
    }
    return faults;
  }

  private static Role findRole(ProtocolStep step) {
    return step.compareTo(ProtocolStep.TASK_RESTORING) < 0 ? Role.COORDINATOR : Role.WORKER;
  }

  private static String killNode(FaultContext context, Role role, Node node)
      throws IOException, InterruptedException {
    node.process().kill();
    String target = node.name();
    if (role == Role.WORKER) {
      DiskState disk = context.chooseElement(List.of(DiskState.values()));
      target +=
          ", %s disk".formatted(disk.prepareDisk(context, node).name().toLowerCase(Locale.ROOT));
    }
    Thread.sleep(context.random().nextLong(2000));
    node.process().restart();
    return target;
  }

  private static String shutDownNode(FaultContext context, Role role)
      throws IOException, InterruptedException {
    Node node = context.chooseActiveNode(role);
    node.process().terminate();
    node.process().restart();
    return node.name();
  }

  private static String pauseNode(FaultContext context, Node node) throws InterruptedException {
    node.process().pause();
    context.releaseAfterProgress(node.process()::resume);
    return node.name();
  }

  private static String pauseBriefly(FaultContext context, Role role)
      throws IOException, InterruptedException {
    Node node = context.chooseActiveNode(role);
    node.process().pause();
    Thread.sleep(context.chooseOutageDuration());
    node.process().resume();
    return node.name();
  }

  private static String slowDownWorker(FaultContext context)
      throws IOException, InterruptedException {
    Node node = context.chooseActiveNode(Role.WORKER);
    long endNanos =
        System.nanoTime() + MIN_SLOW_DURATION.plus(context.chooseOutageDuration()).toNanos();
    while (System.nanoTime() - endNanos < 0) {
      node.process().pause();
      Thread.sleep(SLOW_PAUSE_TIME);
      node.process().resume();
      Thread.sleep(SLOW_RUN_TIME);
    }
    return node.name();
  }

  /** Makes the first node that reaches {@code step} kill or pause itself, and returns that node. */
  private static Node fireTrigger(FaultContext context, ProtocolStep step, String action)
      throws IOException, InterruptedException {
    Role role = findRole(step);
    Path file = context.cluster().getTriggerFile(role);
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".new");
    Files.move(Files.writeString(temporaryFile, step + " " + action), file);
    AtomicLong resetNanos = new AtomicLong(System.nanoTime());
    List<Node> stoppedNodes = new ArrayList<>();
    context
        .monitor()
        .waitUntil(
            "a %s to reach %s".formatted(role.getCommandName(), step),
            () -> {
              if (!Files.exists(file)) {
                for (Node node : context.cluster().listNodes(role)) {
                  if (node.isDown()) stoppedNodes.add(node);
                }
              } else if (RECOVERY_STEPS.contains(step)
                  && System.nanoTime() - resetNanos.get() >= 0) {
                context
                    .cluster()
                    .getNetwork()
                    .resetConnections(context.chooseActiveNode(Role.WORKER).name());
                resetNanos.set(System.nanoTime() + RESET_INTERVAL.toNanos());
              }
              return !stoppedNodes.isEmpty();
            });
    if (stoppedNodes.size() > 1) {
      throw new VerificationException(
          "expected one node to be down, found " + stoppedNodes.stream().map(Node::name).toList());
    }
    return stoppedNodes.getFirst();
  }
}
