package dev.weir.cli.state;

import static dev.weir.cli.console.Formats.formatBytes;

import dev.weir.cli.client.Result;
import dev.weir.cli.console.Table;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.OperatorSnapshot;
import dev.weir.runtime.checkpoint.StagedPart;
import dev.weir.runtime.publish.StagedOutput;
import dev.weir.state.Snapshots;
import dev.weir.state.StateHandle;
import dev.weir.state.StateSummary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code weir state inspect}. */
@Command(
    name = "inspect",
    description = "Print the sizes of the latest saved checkpoint, and verify its checksums.")
final class InspectCommand extends CheckpointCommand {
  private record FunctionSummary(
      String name,
      int taskCount,
      long byteCount,
      long maxTaskByteCount,
      Map<String, StateSize> states) {}

  private record StateSize(long byteCount, long entryCount) {
    StateSize addSize(StateSize other) {
      return new StateSize(byteCount + other.byteCount, entryCount + other.entryCount);
    }
  }

  private record Summary(
      long checkpoint,
      boolean isVerified,
      Map<String, String> parameters,
      Map<String, Long> offsets,
      List<FunctionSummary> functions) {}

  @Option(names = "--sizes-only", description = "Skip the checksums, which read all of the state.")
  private boolean isSizesOnly;

  @Override
  Result readCheckpoint(SavedCheckpoint checkpoint) throws IOException {
    // A running job deletes its staged output sooner than its state.
    if (!isSizesOnly) verifyStagedOutput(checkpoint);
    CheckpointManifest manifest = checkpoint.manifest();

    List<FunctionSummary> functions = new ArrayList<>();
    Table table = new Table("FUNCTION", "STATE", "SIZE", "ENTRIES", "TASKS", "LARGEST TASK");
    for (OperatorSnapshot operator : manifest.operators()) {
      LongSummaryStatistics sizes =
          operator.handles().stream().mapToLong(StateHandle::stateByteCount).summaryStatistics();
      Map<String, StateSize> states = isSizesOnly ? Map.of() : verifyStates(checkpoint, operator);
      int taskCount = operator.handles().size();
      long maxByteCount = Math.max(0, sizes.getMax());
      functions.add(
          new FunctionSummary(operator.name(), taskCount, sizes.getSum(), maxByteCount, states));
      table.addRow(
          operator.name(),
          "(all)",
          formatBytes(sizes.getSum()),
          "",
          taskCount,
          formatBytes(maxByteCount));
      states.forEach(
          (name, size) ->
              table.addRow("", name, formatBytes(size.byteCount()), size.entryCount(), "", ""));
    }
    Map<String, Long> offsets = manifest.createCommitRecord(/* epoch= */ 0).offsets();
    return new Result(
        new Summary(
            manifest.checkpoint(), !isSizesOnly, manifest.shape().parameters(), offsets, functions),
        "Checkpoint %d, %d partitions: %s.%n%s"
            .formatted(
                manifest.checkpoint(),
                offsets.size(),
                isSizesOnly ? "checksums not verified" : "all checksums are correct",
                table));
  }

  private static void verifyStagedOutput(SavedCheckpoint checkpoint) throws IOException {
    for (String name : checkpoint.unpublishedManifests()) {
      for (StagedPart part :
          CheckpointManifest.FORMAT.readDocument(checkpoint.jobObjects(), name).output()) {
        var _ = StagedOutput.readPart(checkpoint.jobObjects(), part);
      }
    }
  }

  private static Map<String, StateSize> verifyStates(
      SavedCheckpoint checkpoint, OperatorSnapshot operator) throws IOException {
    Map<String, StateSize> sizesByName = new TreeMap<>();
    for (StateHandle handle : operator.handles()) {
      for (StateSummary state : Snapshots.verifySnapshot(checkpoint.jobObjects(), handle)) {
        sizesByName.merge(
            state.name(), new StateSize(state.byteCount(), state.entryCount()), StateSize::addSize);
      }
    }
    return sizesByName;
  }
}
