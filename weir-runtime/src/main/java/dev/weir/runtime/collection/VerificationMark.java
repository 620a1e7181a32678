package dev.weir.runtime.collection;

import dev.weir.runtime.checkpoint.DocumentFormat;
import dev.weir.state.KeyGroupRange;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNames;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * States that the tables of one checkpoint were intact, except those in {@code exclusions}.
 *
 * <p>By the invariant of {@link ObjectNames}, an object that a later checkpoint references, and
 * that is named for this one or earlier, was referenced or reserved by this one. The reserved names
 * are excluded, so the mark needs no list of tables, and holds through a recovery or a rescale.
 *
 * @param manifestObject the checkpoint's manifest; empty if nothing is verified
 * @param storeMillis a time on the store's clock before the tables were read
 * @param rereadCount the periodic passes so far
 * @param rereadEpochMillis the time of the latest one
 */
public record VerificationMark(
    String manifestObject,
    long storeMillis,
    List<Exclusion> exclusions,
    long stateByteCount,
    long rereadCount,
    long rereadEpochMillis) {
  public static final DocumentFormat<VerificationMark> FORMAT =
      new DocumentFormat<>("verification", 1, VerificationMark.class, 32 << 10);

  public static final VerificationMark NONE = new VerificationMark("", 0, List.of(), 0, 0, 0);

  /** The objects of the snapshots of {@code keyGroups} that were only reserved, or were lost. */
  public record Exclusion(KeyGroupRange keyGroups, List<String> names) {
    public static Exclusion forObjects(KeyGroupRange keyGroups, Collection<String> objectNames) {
      return new Exclusion(
          keyGroups, objectNames.stream().map(ObjectNames::extractDataName).sorted().toList());
    }
  }

  /** Returns whether the checkpoint with {@code otherManifest} is the marked one or a later one. */
  public boolean appliesTo(String otherManifest) {
    return !TableSelection.isNamedAfter(manifestObject, otherManifest);
  }

  /** Returns whether {@code object} may have been written after its tables were read. */
  public boolean isModified(ObjectInfo object) {
    return object.modifiedMillis() >= storeMillis;
  }

  /** Selects the unverified tables of a snapshot of {@code keyGroups}. */
  public TableSelection selectTables(KeyGroupRange keyGroups, int rereadIndex) {
    Set<String> names =
        exclusions.stream()
            .filter(exclusion -> exclusion.keyGroups().overlapsRange(keyGroups))
            .flatMap(exclusion -> exclusion.names().stream())
            .collect(Collectors.toCollection(TreeSet::new));
    return new TableSelection(manifestObject, names, rereadIndex);
  }

  public VerificationMark addExclusions(List<Exclusion> added) {
    return new VerificationMark(
        manifestObject,
        storeMillis,
        Stream.concat(exclusions.stream(), added.stream()).distinct().toList(),
        stateByteCount,
        rereadCount,
        rereadEpochMillis);
  }

  public VerificationMark withStoreMillis(long millis) {
    return new VerificationMark(
        manifestObject, millis, exclusions, stateByteCount, rereadCount, rereadEpochMillis);
  }

  public VerificationMark countReread(long epochMillis) {
    return new VerificationMark(
        manifestObject, storeMillis, exclusions, stateByteCount, rereadCount + 1, epochMillis);
  }
}
