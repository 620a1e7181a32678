package dev.weir.runtime.worker;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.checkpoint.OperatorSnapshot;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.runtime.migration.ClockMigration;
import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;

/**
 * Derives what a new version must fit while a job that started from a savepoint has taken no
 * checkpoint. Its state is then still the savepoint's, whatever versions have been accepted.
 */
final class ForkBaseline {
  private ForkBaseline() {}

  /**
   * Returns {@code restorePoint} with only the sources, functions, states and parameters of {@code
   * origin}, and with no output streams. Returns it unchanged if the origin's manifest is deleted,
   * or if a function or a source with saved progress was removed. Blocks.
   */
  static CheckpointManifest readBaseline(
      ObjectStore store, JobRecord.Origin origin, CheckpointManifest restorePoint)
      throws IOException {
    CheckpointManifest parent =
        findManifest(store.withPrefix(JobRecord.getPrefix(origin.jobId())), restorePoint)
            .orElse(null);
    if (parent == null) return restorePoint;
    List<SourceSnapshot> sources = selectSources(restorePoint, parent, origin);
    List<OperatorSnapshot> operators =
        selectElements(restorePoint.operators(), parent.operators(), OperatorSnapshot::name);
    if (sources.size() < parent.sources().size() || operators.size() < parent.operators().size())
      return restorePoint;
    JobShape shape = parent.shape();
    return new CheckpointManifest(
        restorePoint.jobId(),
        restorePoint.checkpoint(),
        restorePoint.checkpointId(),
        new JobShape(
            shape.jobType(),
            shape.parameters(),
            shape.parameterTexts(),
            shape.graph(),
            shape.operators(),
            restorePoint.shape().sinkType(),
            Map.of(),
            Map.of(),
            Map.of(),
            !origin.isInputReplaced() && ClockMigration.predatesFirstOffsets(shape)
                ? null
                : restorePoint.shape().clockJumpDecisions(),
            null,
            shape.jarObject(),
            restorePoint.shape().discardedNames(),
            restorePoint.shape().offsetBase()),
        sources,
        origin.isInputReplaced() ? operators : restoreWatermarks(operators, parent),
        List.of());
  }

  private static List<OperatorSnapshot> restoreWatermarks(
      List<OperatorSnapshot> operators, CheckpointManifest parent) {
    return operators.stream()
        .flatMap(
            operator ->
                parent.operators().stream()
                    .filter(saved -> saved.name().equals(operator.name()))
                    .map(saved -> saved.withHandles(operator.handles())))
        .toList();
  }

  /**
   * A version may have migrated a clock, or removed or relocated a source that has read nothing.
   */
  private static List<SourceSnapshot> selectSources(
      CheckpointManifest restorePoint, CheckpointManifest parent, JobRecord.Origin origin) {
    Map<String, SourceSnapshot> sourcesByName = new LinkedHashMap<>();
    for (SourceSnapshot source :
        selectElements(restorePoint.sources(), parent.sources(), SourceSnapshot::name))
      sourcesByName.put(source.name(), source);
    for (SourceSnapshot source : parent.sources()) {
      // The restore point has a backup's positions in the mirror of its input.
      boolean isBackup = origin.jobId().startsWith(SavepointOrigin.BACKUP_ID_PREFIX);
      if (!origin.isInputReplaced() && !isBackup && !source.isTable())
        sourcesByName.put(source.name(), source);
    }
    return List.copyOf(sourcesByName.values());
  }

  /** Returns the parent's oldest manifest of the checkpoint that {@code restorePoint} continues. */
  private static Optional<CheckpointManifest> findManifest(
      ObjectStore parentObjects, CheckpointManifest restorePoint) throws IOException {
    List<String> names =
        parentObjects.listObjects(ObjectNames.DATA_PREFIX).stream()
            .map(ObjectInfo::name)
            .filter(ObjectNames::isManifestName)
            .filter(
                name -> ObjectNames.parseCheckpoint(name).orElse(0) >= restorePoint.checkpoint())
            .sorted()
            .toList();
    for (String name : names) {
      try {
        CheckpointManifest manifest = CheckpointManifest.FORMAT.readDocument(parentObjects, name);
        if (manifest.checkpoint() == restorePoint.checkpoint()
            && Objects.equals(manifest.checkpointId(), restorePoint.checkpointId()))
          return Optional.of(manifest);
      } catch (CorruptObjectException | ObjectNotFoundException _) {
        // The job does not depend on its parent's manifests.
      }
    }
    return Optional.empty();
  }

  /** Returns those of {@code elements} whose names occur in {@code parentElements}. */
  private static <T> List<T> selectElements(
      List<T> elements, List<T> parentElements, Function<T, String> nameFunction) {
    List<String> names = parentElements.stream().map(nameFunction).toList();
    return elements.stream()
        .filter(element -> names.contains(nameFunction.apply(element)))
        .toList();
  }
}
