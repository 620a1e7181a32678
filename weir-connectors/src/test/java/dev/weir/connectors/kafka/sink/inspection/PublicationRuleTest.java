package dev.weir.connectors.kafka.sink.inspection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.weir.api.sink.CommitRecord;
import dev.weir.connectors.kafka.sink.client.ProducerIdentity;
import dev.weir.connectors.kafka.sink.commit.CommitEntry;
import dev.weir.connectors.kafka.sink.commit.RowPosition;
import dev.weir.connectors.kafka.sink.inspection.PartitionLog.Kind;
import dev.weir.connectors.kafka.sink.inspection.PartitionLog.Run;
import dev.weir.connectors.kafka.sink.inspection.PublicationRule.Verdict;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Enumerates every short history of one partition, and all that retention and compaction can remove
 * from it, and compares each verdict with what the history has really committed.
 */
class PublicationRuleTest {
  private static final int MAX_OFFSET_COUNT = Integer.getInteger("offsets", 7);
  private static final TopicPartition PARTITION = new TopicPartition("rows", 0);
  private static final long PREVIOUS_CHECKPOINT = 4;
  private static final CommitRecord COMMIT = createCommit("own");
  private static final CommitRecord CLONE_COMMIT = createCommit("clone");

  private enum Writer {
    OWN,
    /** A copy of the state, whose checkpoint has the same number and one row. */
    CLONE,
    PREVIOUS_CHECKPOINT,
    NEXT_CHECKPOINT,
    FOREIGN
  }

  /** What the commits topic has of a transaction. */
  private enum RecordState {
    /** It was lost, or never written. */
    NONE,
    ABORTED,
    VISIBLE
  }

  private enum Variant {
    PLAIN,
    /** Its last row is missing: the writer was killed, or the partition has lost it. */
    SHORT,
    /** A foreign record lies between its rows and its marker. */
    INTERLEAVED,
    /** A commit marker follows its marker, as after a retry or an administrator's abort. */
    EXTRA_MARKER
  }

  private record Step(Writer writer, boolean isCommitted, RecordState record, Variant variant) {}

  /** One offset, and the index of the step that wrote it. */
  private record Slot(Run run, int stepIndex) {}

  private record History(
      long rowCount, List<Step> steps, List<Slot> slots, List<CommitEntry> entries) {
    Stream<Step> streamCommitted(Writer writer) {
      return steps.stream().filter(step -> step.writer() == writer && step.isCommitted());
    }

    boolean isRecorded() {
      return steps.stream().anyMatch(step -> step.record() == RecordState.VISIBLE);
    }
  }

  private final Set<Verdict> observedVerdicts = EnumSet.noneOf(Verdict.class);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void neverRepeatsOrSkipsRowsInAnyHistory(long rowCount) {
    checkHistories(new History(rowCount, List.of(), List.of(), List.of()));
    assertThat(observedVerdicts).containsExactly(Verdict.values());
  }

  private void checkHistories(History history) {
    if (history.slots().size() > MAX_OFFSET_COUNT) return;
    checkRemovals(history);
    for (Step step : listNextSteps(history)) checkHistories(appendStep(history, step));
  }

  /** Returns what the protocol and Kafka's faults allow, and also duplicates, which they do not. */
  private static List<Step> listNextSteps(History history) {
    List<Step> steps = new ArrayList<>();
    steps.add(new Step(Writer.FOREIGN, true, RecordState.NONE, Variant.PLAIN));
    if (history.steps().isEmpty()) {
      steps.add(new Step(Writer.PREVIOUS_CHECKPOINT, true, RecordState.NONE, Variant.PLAIN));
    }
    // A commit record becomes visible only after the rule and the compare-and-swap have passed.
    boolean hasRows =
        history.streamCommitted(Writer.OWN).findAny().isPresent()
            || history.streamCommitted(Writer.CLONE).findAny().isPresent();
    List<RecordState> records;
    if (history.isRecorded()) {
      steps.add(new Step(Writer.NEXT_CHECKPOINT, true, RecordState.NONE, Variant.PLAIN));
      records = List.of(RecordState.NONE);
    } else {
      if (!hasRows) steps.add(new Step(Writer.CLONE, true, RecordState.ABORTED, Variant.PLAIN));
      records =
          hasRows ? List.of(RecordState.NONE, RecordState.ABORTED) : List.of(RecordState.values());
    }
    for (RecordState record : records) {
      for (Variant variant : Variant.values()) {
        if (variant == Variant.SHORT && history.rowCount() == 1) continue;
        steps.add(new Step(Writer.OWN, false, record, variant));
        steps.add(new Step(Writer.OWN, true, record, variant));
      }
    }
    return steps;
  }

  private static History appendStep(History history, Step step) {
    int stepIndex = history.steps().size();
    ProducerIdentity producer = new ProducerIdentity(1, (short) (2 * stepIndex));
    List<Slot> slots = new ArrayList<>(history.slots());
    List<CommitEntry> entries = new ArrayList<>(history.entries());
    if (step.writer() == Writer.FOREIGN) {
      addSlot(slots, Kind.FOREIGN_RECORDS, new ProducerIdentity(-1, (short) -1), 0, 0, stepIndex);
    } else {
      long rowCount = step.writer() == Writer.OWN ? history.rowCount() : 1;
      long rowEndOffset = slots.size() + rowCount;
      if (step.record() != RecordState.NONE) {
        entries.add(
            new CommitEntry(
                step.writer() == Writer.OWN ? COMMIT : CLONE_COMMIT,
                Map.of(
                    PARTITION.toString(),
                    new RowPosition(rowEndOffset, 0, rowEndOffset + 1, rowCount, null)),
                producer,
                step.record() == RecordState.VISIBLE ? -1 : stepIndex,
                /* isSynced= */ false));
      }
      addTransaction(slots, step, rowCount, producer, stepIndex);
    }
    List<Step> steps = Stream.concat(history.steps().stream(), Stream.of(step)).toList();
    return new History(history.rowCount(), steps, slots, entries);
  }

  private static void addTransaction(
      List<Slot> slots, Step step, long rowCount, ProducerIdentity producer, int stepIndex) {
    long checkpoint =
        switch (step.writer()) {
          case PREVIOUS_CHECKPOINT -> PREVIOUS_CHECKPOINT;
          case NEXT_CHECKPOINT -> COMMIT.checkpoint() + 1;
          default -> COMMIT.checkpoint();
        };
    for (int row = 1; row <= rowCount - (step.variant() == Variant.SHORT ? 1 : 0); row++) {
      if (step.isCommitted()) addSlot(slots, Kind.ROWS, producer, checkpoint, row, stepIndex);
      else addSlot(slots, Kind.ABORTED_RECORDS, producer, 0, row, stepIndex);
    }
    if (step.variant() == Variant.INTERLEAVED) {
      addSlot(slots, Kind.FOREIGN_RECORDS, new ProducerIdentity(-1, (short) -1), 0, 0, -1);
    }
    // Markers have the transaction's epoch or the next, by transaction.version.
    ProducerIdentity marker = new ProducerIdentity(1, (short) (producer.epoch() + stepIndex % 2));
    addSlot(
        slots,
        step.isCommitted() ? Kind.COMMIT_MARKER : Kind.ABORT_MARKER,
        marker,
        0,
        0,
        stepIndex);
    if (step.variant() == Variant.EXTRA_MARKER) {
      addSlot(slots, Kind.COMMIT_MARKER, marker, 0, 0, stepIndex);
    }
  }

  private static void addSlot(
      List<Slot> slots,
      Kind kind,
      ProducerIdentity producer,
      long checkpoint,
      long endSequence,
      int stepIndex) {
    Run run = new Run(kind, slots.size(), slots.size() + 1, producer, checkpoint, endSequence);
    slots.add(new Slot(run, stepIndex));
  }

  /** Bit {@code i} of {@code removedMask} says whether offset {@code i} is missing. */
  private void checkRemovals(History history) {
    int size = history.slots().size();
    for (int retainedOffset = 0; retainedOffset <= size; retainedOffset++) {
      for (int compactedMask = 0; compactedMask < 1 << (size - retainedOffset); compactedMask++) {
        int removedMask = (compactedMask << retainedOffset) | ((1 << retainedOffset) - 1);
        if (canCompact(history.slots(), retainedOffset, removedMask)) {
          checkVerdict(history, retainedOffset, removedMask);
        }
      }
    }
  }

  /** Any foreign record may be a tombstone, and any later record may have an earlier row's key. */
  private static boolean canCompact(List<Slot> slots, int retainedOffset, int removedMask) {
    for (int offset = retainedOffset; offset < slots.size(); offset++) {
      if (!isRemoved(removedMask, offset)) continue;
      Slot slot = slots.get(offset);
      boolean isAllowed =
          switch (slot.run().kind()) {
            case FOREIGN_RECORDS, ABORTED_RECORDS -> true;
            case ROWS ->
                slots.stream()
                    .skip(offset + 1)
                    .map(later -> later.run().kind())
                    .anyMatch(kind -> kind == Kind.ROWS || kind == Kind.FOREIGN_RECORDS);
            case COMMIT_MARKER, ABORT_MARKER ->
                slots.stream()
                    .limit(offset)
                    .filter(other -> other.stepIndex() == slot.stepIndex())
                    .filter(other -> other.run().endSequence() > 0)
                    .allMatch(other -> isRemoved(removedMask, other.run().startOffset()));
          };
      if (!isAllowed) return false;
    }
    return true;
  }

  private void checkVerdict(History history, int retainedOffset, int removedMask) {
    List<Run> runs =
        history.slots().stream()
            .map(Slot::run)
            .filter(run -> !isRemoved(removedMask, run.startOffset()))
            .toList();
    PartitionLog log = new PartitionLog(0, retainedOffset, history.slots().size(), runs);
    PublicationEvidence evidence =
        new PublicationEvidence(
            PREVIOUS_CHECKPOINT,
            history.entries().stream().filter(entry -> entry.offset() >= 0).toList(),
            history.entries().stream().filter(entry -> entry.offset() < 0).findFirst(),
            Map.of(PARTITION, log));
    List<Step> copies = history.streamCommitted(Writer.OWN).toList();
    // The job knows of each of its own attempts to commit.
    for (boolean mayBeCommitted : copies.isEmpty() ? List.of(true, false) : List.of(true)) {
      Verdict verdict =
          evidence
              .decidePartitions(COMMIT, Map.of(PARTITION, history.rowCount()), mayBeCommitted)
              .get(PARTITION)
              .verdict();
      observedVerdicts.add(verdict);
      Optional<String> violation =
          removedMask == 0
              ? Optional.of(computeExactVerdict(history, copies))
                  .filter(expected -> expected != verdict)
                  .map(expected -> "expected " + expected)
              : findUnsafeVerdict(history, copies, runs, verdict);
      if (verdict == Verdict.UNKNOWN
          && runs.stream().noneMatch(run -> run.checkpoint() == COMMIT.checkpoint())) {
        evidence
            .findRequiredKeyCount(PARTITION, COMMIT, history.rowCount(), mayBeCommitted)
            .ifPresent(keyCount -> checkRequiredKeyCount(history, retainedOffset, keyCount));
      }
      if (violation.isPresent()) {
        fail("%s, but found %s for %s in %s", violation.get(), verdict, history.steps(), log);
      }
    }
  }

  /** No complete copy with {@code keyCount} keys may have enough successors to be compacted. */
  private static void checkRequiredKeyCount(History history, int retainedOffset, long keyCount) {
    assertThat(history.streamCommitted(Writer.CLONE)).isEmpty();
    for (Slot slot : history.slots()) {
      if (slot.run().kind() != Kind.ROWS
          || slot.run().checkpoint() != COMMIT.checkpoint()
          || slot.run().endSequence() < history.rowCount()) continue;
      assertThat(slot.run().endOffset() - history.rowCount())
          .isGreaterThanOrEqualTo(retainedOffset);
      assertThat(
              history.slots().stream()
                  .skip(slot.run().endOffset())
                  .map(later -> later.run().kind()))
          .as("%s", history.steps())
          .filteredOn(kind -> kind == Kind.ROWS || kind == Kind.FOREIGN_RECORDS)
          .hasSizeLessThan(Math.toIntExact(keyCount));
    }
  }

  /** With the whole range retained, the rule halts only if the output is really wrong. */
  private static Verdict computeExactVerdict(History history, List<Step> copies) {
    if (history.streamCommitted(Writer.CLONE).findAny().isPresent()
        || (!history.isRecorded()
            && copies.stream().anyMatch(step -> step.record() == RecordState.NONE))) {
      return Verdict.UNRECORDED_ROWS;
    }
    if (copies.isEmpty()) return Verdict.ABSENT;
    return copies.size() == 1 && copies.getFirst().variant() != Variant.SHORT
        ? Verdict.PRESENT
        : Verdict.WRONG_ROW_COUNT;
  }

  private static Optional<String> findUnsafeVerdict(
      History history, List<Step> copies, List<Run> runs, Verdict verdict) {
    boolean hasCompleteCopy = copies.stream().anyMatch(step -> step.variant() != Variant.SHORT);
    if (verdict == Verdict.PRESENT && !hasCompleteCopy) return Optional.of("rows would be lost");
    boolean wouldRepeatRows =
        hasCompleteCopy
            || history.streamCommitted(Writer.CLONE).findAny().isPresent()
            || runs.stream().anyMatch(run -> run.checkpoint() == COMMIT.checkpoint());
    return verdict == Verdict.ABSENT && wouldRepeatRows
        ? Optional.of("rows would be repeated")
        : Optional.empty();
  }

  private static boolean isRemoved(int removedMask, long offset) {
    return (removedMask >> offset & 1) == 1;
  }

  private static CommitRecord createCommit(String checkpointId) {
    return new CommitRecord(PREVIOUS_CHECKPOINT + 1, Map.of(), List.of(), "job", checkpointId, 1);
  }
}
