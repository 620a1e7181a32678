package dev.weir.cli.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.cli.chaos.check.VisibleOutput.RowDigest;
import dev.weir.tools.io.Commit;
import dev.weir.tools.io.VerificationException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Each kind of violation that {@code weir chaos} looks for in its recording is reported. */
class VisibleOutputTest {
  private static final RowDigest ROW = RowDigest.digestRow(0, new byte[] {1});
  private static final Commit FIRST = createCommit(1, 10);
  private static final VisibleOutput EARLIER = new VisibleOutput(List.of(FIRST), Map.of(1L, ROW));

  @Test
  void acceptsAppendedCheckpoint() {
    VisibleOutput later =
        new VisibleOutput(List.of(FIRST, createCommit(4, 10)), Map.of(1L, ROW, 4L, ROW));
    checkExtends(later);
    assertThat(later.listCheckpoints()).containsExactly(1L, 4L);
  }

  @Test
  void rejectsLostOrChangedCommit() {
    assertViolation(List.of(), Map.of(), "changed or disappeared");
    assertViolation(List.of(createCommit(1, 11)), Map.of(1L, ROW), "changed or disappeared");
  }

  @Test
  void rejectsRepeatedCheckpointAndLowerOffset() {
    assertViolation(List.of(FIRST, FIRST), Map.of(1L, ROW), "follows");
    assertViolation(List.of(FIRST, createCommit(2, 9)), Map.of(1L, ROW), "follows");
  }

  @Test
  void rejectsRowWithoutCommit() {
    assertViolation(List.of(FIRST), Map.of(1L, ROW, 2L, ROW), "without a commit record");
  }

  @Test
  void rejectsLostAddedOrChangedRow() {
    assertViolation(List.of(FIRST), Map.of(), "changed from");
    assertViolation(List.of(FIRST), Map.of(1L, ROW.addDigest(ROW)), "changed from");
    assertViolation(
        List.of(FIRST), Map.of(1L, RowDigest.digestRow(0, new byte[] {2})), "changed from");
  }

  private static void assertViolation(
      List<Commit> commits, Map<Long, RowDigest> rows, String expectedText) {
    assertThatThrownBy(() -> checkExtends(new VisibleOutput(commits, rows)))
        .isInstanceOf(VerificationException.class)
        .hasMessageContaining(expectedText);
  }

  private static void checkExtends(VisibleOutput later) {
    later.checkCommitsExtend(EARLIER);
    later.checkRowsExtend(EARLIER);
  }

  private static Commit createCommit(long checkpoint, long offset) {
    return new Commit(checkpoint, List.of(offset), Set.of());
  }
}
