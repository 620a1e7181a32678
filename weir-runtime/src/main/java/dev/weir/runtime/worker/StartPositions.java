package dev.weir.runtime.worker;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobHaltedException;
import dev.weir.api.graph.SourceNode;
import dev.weir.api.source.PartitionPosition;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.ReplacedSource;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.restore.RestoreSpec.SourceStart;
import dev.weir.runtime.task.table.TableAdvice;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The positions of each stream source at each location that was accepted since the last checkpoint.
 * A start position may depend on the time of its discovery, so it is discovered only once.
 *
 * <p>Invariant: the new version either continues a list of positions, or its restore point keeps
 * the list as a {@link ReplacedSource}.
 */
final class StartPositions {
  /** Returns a source's location in the job's previous configuration. May load that job's code. */
  @FunctionalInterface
  interface LocationLookup {
    Optional<String> findLocation(String sourceName) throws IOException;
  }

  /** The latest first. No list of positions begins with another of the same source. */
  private final List<ReplacedSource> candidates = new ArrayList<>();

  /** The sources of the previous configuration. */
  private final List<SourceSnapshot> previousSources;

  private final LocationLookup previousLocations;
  private final Set<String> knownSourceNames = new HashSet<>();
  private final Map<String, Map<String, Boolean>> decisionsBySource = new HashMap<>();

  /**
   * {@code manifests} are the last checkpoint and its restore points, the latest first. One of an
   * earlier revision has no decisions, and takes {@code previousDecisions}.
   */
  StartPositions(
      List<CheckpointManifest> manifests,
      Map<String, Boolean> previousDecisions,
      LocationLookup previousLocations) {
    this.previousLocations = previousLocations;
    previousSources = manifests.isEmpty() ? List.of() : manifests.getFirst().sources();
    for (CheckpointManifest manifest : manifests) {
      for (SourceSnapshot source : manifest.sources()) {
        if (!source.isTable())
          addCandidate(
              new ReplacedSource(
                  source.name(),
                  null,
                  source.listPositions(),
                  Objects.requireNonNullElse(
                      manifest.shape().clockJumpDecisions(), previousDecisions)));
      }
      manifest.replacedSources().forEach(this::addCandidate);
    }
    previousSources.forEach(source -> knownSourceNames.add(source.name()));
    candidates.forEach(candidate -> knownSourceNames.add(candidate.name()));
  }

  private void addCandidate(ReplacedSource added) {
    for (int index = 0; index < candidates.size(); index++) {
      ReplacedSource later = candidates.get(index);
      if (!later.name().equals(added.name())) continue;
      boolean isLonger = startsWith(added.positions(), later.positions());
      if (!isLonger && !startsWith(later.positions(), added.positions())) continue;
      candidates.set(
          index,
          new ReplacedSource(
              later.name(),
              later.location() == null ? added.location() : later.location(),
              isLonger ? added.positions() : later.positions(),
              later.clockJumpDecisions()));
      return;
    }
    candidates.add(added);
  }

  /**
   * Continues the first list of positions that the source accepts. It starts anew only at a
   * location that differs from that of each list, because a refusal at the same location may mean
   * that unread records are lost. Blocks, and may be repeated after an {@link IOException}.
   *
   * @param saved the source in the last checkpoint; if it has read a record, it must continue
   * @param isFirst whether it is the job's first source, whose location cannot change
   */
  SourceStart discoverPartitions(
      SourceNode<?> node, @Nullable SourceSnapshot saved, boolean isFirst) throws IOException {
    String location = node.source().describeLocation();
    List<PartitionPosition> savedPositions = saved == null ? List.of() : saved.listPositions();
    boolean isUnread = saved == null || saved.hasReadNothing();
    boolean mayStartAnew =
        isUnread
            && !(isFirst
                && previousSources.stream().anyMatch(source -> source.name().equals(node.name())));
    List<ReplacedSource> offers =
        candidates.stream()
            .filter(candidate -> candidate.name().equals(node.name()))
            .filter(candidate -> isUnread || startsWith(candidate.positions(), savedPositions))
            .sorted(
                Comparator.comparing((ReplacedSource offer) -> !location.equals(offer.location()))
                    .thenComparing(offer -> !startsWith(offer.positions(), savedPositions)))
            .toList();
    if (offers.isEmpty()) return new SourceStart(listPartitions(node, savedPositions), true);
    RuntimeException bindingRefusal = null;
    for (ReplacedSource offer : offers) {
      try {
        List<PartitionPosition> positions = listPartitions(node, offer.positions());
        selectCandidate(offer);
        return new SourceStart(positions, startsWith(offer.positions(), savedPositions));
      } catch (JobHaltedException | ConfigurationException refusal) {
        if (!isUnread) throw refusal;
        String offerLocation = findLocation(offer);
        if (location.equals(offerLocation)) throw refusal;
        if (!mayStartAnew || offerLocation == null)
          bindingRefusal = Objects.requireNonNullElse(bindingRefusal, refusal);
      }
    }
    if (bindingRefusal != null) throw bindingRefusal;
    return new SourceStart(listPartitions(node, List.of()), false);
  }

  /** Continues the positions of the previous configuration, and does not call the source. */
  SourceStart continuePrevious(SourceNode<?> node, @Nullable SourceSnapshot saved) {
    List<PartitionPosition> positions =
        previousSources.stream()
            .filter(source -> source.name().equals(node.name()))
            .findFirst()
            .orElseThrow()
            .listPositions();
    candidates.stream()
        .filter(candidate -> !node.isTable() && candidate.name().equals(node.name()))
        .findFirst()
        .ifPresent(this::selectCandidate);
    return new SourceStart(
        positions, saved == null || startsWith(positions, saved.listPositions()));
  }

  /** Returns the partitions of {@code node}, or halts with the advice for its kind. */
  static List<PartitionPosition> listPartitions(
      SourceNode<?> node, List<PartitionPosition> savedPositions) throws IOException {
    try {
      return node.source().discoverPartitions(savedPositions);
    } catch (JobHaltedException | ConfigurationException exception) {
      if (!node.isTable()) throw exception;
      throw TableAdvice.replaceAdvice(node.name(), exception);
    }
  }

  private void selectCandidate(ReplacedSource candidate) {
    candidates.remove(candidate);
    decisionsBySource.put(candidate.name(), candidate.clockJumpDecisions());
  }

  /** Returns the lists of positions that no call of {@link #discoverPartitions} has continued. */
  List<ReplacedSource> listReplacedSources() throws IOException {
    List<ReplacedSource> replaced = new ArrayList<>();
    for (ReplacedSource candidate : candidates)
      replaced.add(
          new ReplacedSource(
              candidate.name(),
              findLocation(candidate),
              candidate.positions(),
              candidate.clockJumpDecisions()));
    return replaced;
  }

  /** Returns whether {@code source}, as discovered, has left the location that it last had. */
  boolean isRelocated(SourceSnapshot source) {
    return candidates.stream().anyMatch(candidate -> candidate.name().equals(source.name()))
        && !isPrevious(source.name(), source.listPositions());
  }

  /** Returns whether the job has a manifest, and none of them has the discovered source. */
  boolean isAdded(String sourceName) {
    return !previousSources.isEmpty() && !knownSourceNames.contains(sourceName);
  }

  /** Returns the decisions that the source's discovered location last had. A new one has none. */
  Map<String, Boolean> getEarlierDecisions(String sourceName) {
    return decisionsBySource.getOrDefault(sourceName, Map.of());
  }

  private boolean isPrevious(String sourceName, List<PartitionPosition> positions) {
    return previousSources.stream()
        .filter(source -> source.name().equals(sourceName))
        .anyMatch(source -> startsWith(positions, source.listPositions()));
  }

  private @Nullable String findLocation(ReplacedSource candidate) throws IOException {
    if (candidate.location() != null) return candidate.location();
    return isPrevious(candidate.name(), candidate.positions())
        ? previousLocations.findLocation(candidate.name()).orElse(null)
        : null;
  }

  private static boolean startsWith(
      List<PartitionPosition> positions, List<PartitionPosition> prefix) {
    return positions.size() >= prefix.size() && positions.subList(0, prefix.size()).equals(prefix);
  }
}
