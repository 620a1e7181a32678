package dev.weir.runtime.worker;

import dev.weir.api.graph.SourceNode;
import dev.weir.api.source.PartitionPosition;
import dev.weir.runtime.concurrent.EventLoop;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Failure;
import dev.weir.runtime.protocol.Report;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;

/**
 * Runs one attempt's {@link Command.CheckInput} commands, in its event loop. Each source is checked
 * on its own, so that an unreachable one delays no other.
 *
 * <p>Invariant: a reported check began after its command arrived. One check of each source and kind
 * runs at a time, and only the latest command waits for it.
 */
final class InputChecker {
  private record Key(String sourceName, boolean needsEnds) {}

  private record Request(
      SourceNode<?> node, List<PartitionPosition> positions, Command.CheckInput command) {}

  private final EventLoop loop;
  private final boolean getsPeriodicChecks;
  private final Consumer<Report> reporter;
  private final Consumer<Failure> haltHandler;
  private final Map<String, String> outagesBySource = new ConcurrentSkipListMap<>();

  /** Has a key while its check runs. */
  private final Map<Key, Request> latestRequests = new HashMap<>();

  InputChecker(
      EventLoop loop,
      boolean getsPeriodicChecks,
      Consumer<Report> reporter,
      Consumer<Failure> haltHandler) {
    this.loop = loop;
    this.getsPeriodicChecks = getsPeriodicChecks;
    this.reporter = reporter;
    this.haltHandler = haltHandler;
  }

  void checkSource(
      SourceNode<?> node, List<PartitionPosition> positions, Command.CheckInput command) {
    if (command.skipsUntimedStreams() && !node.hasEventTime() && !node.isTable()) return;
    Key key = new Key(node.name(), command.needsEnds());
    Request request = new Request(node, positions, command);
    if (latestRequests.put(key, request) == null) startCheck(key, request);
  }

  /** Returns why the last check of a source has failed. Thread-safe. */
  Optional<String> findOutage() {
    return outagesBySource.values().stream().findFirst();
  }

  private void startCheck(Key key, Request request) {
    loop.runBlocking(
        () -> runCheck(request),
        report -> {
          outagesBySource.remove(key.sourceName());
          startNextCheck(key, request);
          reporter.accept(report);
        },
        thrown -> {
          Failure failure = Failure.classifyFailure("check the input", thrown);
          // Only a periodic check is sure to clear the outage again.
          if (getsPeriodicChecks) outagesBySource.put(key.sourceName(), failure.message());
          if (failure.haltCount() > 0) haltHandler.accept(failure);
          startNextCheck(key, request);
        });
  }

  private void startNextCheck(Key key, Request completed) {
    if (!latestRequests.remove(key, completed))
      startCheck(key, Objects.requireNonNull(latestRequests.get(key)));
  }

  private static Report runCheck(Request request) throws IOException {
    SourceNode<?> node = request.node();
    Command.CheckInput command = request.command();
    if (!node.source().isBounded()
        && StartPositions.listPartitions(node, request.positions()).size()
            > request.positions().size()) return new Report.InputGrew(command.attempt());
    if (!command.needsEnds())
      return new Report.InputChecked(command.attempt(), node.name(), command.requestNanos());
    return new Report.EndsFetched(
        command.attempt(),
        node.name(),
        command.requestNanos(),
        node.source().fetchEndOffsets(request.positions()).map(TreeMap::new).orElse(null));
  }
}
