package dev.weir.runtime.restore;

import dev.weir.api.ConfigurationException;
import dev.weir.api.source.PartitionPosition;
import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.control.ClockJumpDecisions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;

/**
 * Keeps each saved decision on a record with the location for which it was made. A decision in
 * {@code submitted} that {@code previous} lacks is made for the submitted location.
 */
public record DecisionCheck(ClockJumpDecisions previous, ClockJumpDecisions submitted) {
  /**
   * Refuses to add a rejection of a record that was already read, since it would have no effect.
   * {@code isUsed} tells by partition and offset whether a decision has one nevertheless.
   */
  public static void checkNewRejections(
      Map<String, Boolean> earlier,
      Map<String, Boolean> decisions,
      List<SourceSnapshot> sources,
      BiPredicate<String, Long> isUsed) {
    Map<String, Boolean> added = new TreeMap<>(decisions);
    added.entrySet().removeAll(earlier.entrySet());
    added.values().removeIf(isAccepted -> isAccepted);
    ClockJumpDecisions rejections = new ClockJumpDecisions(added);
    for (int index = 0; index < sources.size(); index++) {
      for (PartitionPosition position : sources.get(index).listPositions()) {
        String partition =
            PartitionState.formatName(index, sources.get(index).name(), position.partition());
        for (long offset :
            rejections.getRecordDecisions(partition).headMap(position.offset()).keySet()) {
          if (isUsed.test(partition, offset)) continue;
          throw new ConfigurationException(
              "Invalid --on-clock-jump %s:%d=reject: the job has read this partition up to offset=%d, and its rows stand. To reject the record, start a new job with this decision, or one from an earlier savepoint. Omit the decision if the job had it when it read the record."
                  .formatted(partition, offset, position.offset()));
        }
      }
    }
  }

  /** Returns the keys of the decisions that reject a record which {@code source} has not read. */
  public static List<String> listPendingRejections(
      Map<String, Boolean> decisionsByKey, int sourceIndex, SourceSnapshot source) {
    ClockJumpDecisions decisions = new ClockJumpDecisions(decisionsByKey);
    List<String> keys = new ArrayList<>();
    for (PartitionPosition position : source.listPositions()) {
      String partition =
          PartitionState.formatName(sourceIndex, source.name(), position.partition());
      decisions
          .getRecordDecisions(partition)
          .tailMap(position.offset())
          .forEach(
              (offset, isAccepted) -> {
                if (!isAccepted) keys.add(partition + ":" + offset);
              });
    }
    return keys;
  }

  /**
   * Refuses a new job that has no decision on an unread record which its origin rejects. Without
   * any other decision, a job at worst halts and asks for it.
   */
  public static void checkOmittedRejections(
      Map<String, Boolean> earlier,
      Map<String, Boolean> decisions,
      int sourceIndex,
      SourceSnapshot source) {
    List<String> omittedKeys = new ArrayList<>(listPendingRejections(earlier, sourceIndex, source));
    omittedKeys.removeAll(
        decisions.keySet().stream().map(ClockJumpDecisions::normalizeKey).toList());
    if (omittedKeys.isEmpty()) return;
    throw new ConfigurationException(
        "The saved job rejects the record at %1$s, which it has not read yet. Add --on-clock-jump %1$s=reject, or %1$s=accept to process the record."
            .formatted(omittedKeys.getFirst()));
  }

  /**
   * Checks a source that is new or has another location, including the partitions that it may get
   * later.
   *
   * @param earlier the decisions that the source last had at this location
   */
  public void checkSource(int sourceIndex, SourceSnapshot source, ClockJumpDecisions earlier) {
    List<PartitionPosition> positions = source.listPositions();
    SortedSet<Integer> numbers = new TreeSet<>(submitted.getPartitionNumbers());
    numbers.addAll(earlier.getPartitionNumbers());
    for (int number : numbers) {
      String partition = PartitionState.formatName(sourceIndex, source.name(), number);
      long startOffset = number < positions.size() ? positions.get(number).offset() : 0;
      checkPartition(
          source.name(),
          partition,
          submitted.getRecordDecisions(partition).tailMap(startOffset),
          earlier.getRecordDecisions(partition).tailMap(startOffset));
    }
  }

  private void checkPartition(
      String sourceName,
      String partition,
      Map<Long, Boolean> decisions,
      Map<Long, Boolean> earlier) {
    Map<Long, Boolean> saved = previous.getRecordDecisions(partition);
    earlier.forEach(
        (offset, wasAccepted) -> {
          Boolean decision = decisions.get(offset);
          boolean isLost =
              decision == null
                  || (!decision.equals(wasAccepted) && decision.equals(saved.get(offset)));
          if (isLost)
            throw new ConfigurationException(
                "The source %1$s returns to a location where it had the decision %2$s:%3$d=%4$s, which the job no longer has. Add --on-clock-jump %2$s:%3$d=%4$s."
                    .formatted(sourceName, partition, offset, formatDecision(wasAccepted)));
        });
    decisions.forEach(
        (offset, isAccepted) -> {
          if (!earlier.containsKey(offset) && Objects.equals(isAccepted, saved.get(offset)))
            throw new ConfigurationException(
                "The source %1$s is new or has another location, so the saved decision %2$s:%3$d=%4$s may belong to another record. Add --on-clock-jump %2$s:%3$d=unset, or give the source another name."
                    .formatted(sourceName, partition, offset, formatDecision(isAccepted)));
        });
  }

  private static String formatDecision(boolean isAccepted) {
    return isAccepted ? "accept" : "reject";
  }
}
