package dev.weir.runtime.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.runtime.exchange.ExchangeMessage.Progress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class BarrierAlignerTest {
  private final List<Progress> merged = new ArrayList<>();

  /** An input may be several barriers ahead of the others. */
  @Property(seed = "1", tries = 300)
  void emitsEachBarrierOnceWithTheLowestWatermarkAtThatBarrier(
      @ForAll @IntRange(min = 1, max = 6) int inputCount, @ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    BarrierAligner aligner = createAligner(inputCount);
    long[] watermarks = new long[inputCount];
    int[] barrierCounts = new int[inputCount];
    long[] expectedWatermarks = new long[300];
    Arrays.fill(expectedWatermarks, Long.MAX_VALUE);
    for (int step = 0; step < expectedWatermarks.length; step++) {
      int input = random.nextInt(inputCount);
      watermarks[input] += random.nextInt(5);
      long barrier = Progress.NO_BARRIER;
      if (random.nextInt(3) == 0) {
        int index = barrierCounts[input]++;
        expectedWatermarks[index] = Math.min(expectedWatermarks[index], watermarks[input]);
        barrier = index + 1L;
      }
      aligner.acceptMessage(input, new Progress(barrier, watermarks[input], Pace.NO_BACKLOG, 0, 0));

      int alignedCount = Arrays.stream(barrierCounts).min().orElseThrow();
      assertThat(
              merged.stream().filter(Progress::isBarrier).mapToLong(Progress::watermark).toArray())
          .isEqualTo(Arrays.copyOf(expectedWatermarks, alignedCount));
    }
    assertThat(merged.stream().map(Progress::watermark).toList()).isSorted();
  }

  @Example
  void refusesABarrierOfAnyOtherCheckpoint() {
    assertThatThrownBy(
            () -> createAligner(2).acceptMessage(1, new Progress(2, 0, new Pace(0, 0), 0, 0)))
        .hasMessage("Input 1 sent barrier 2, expected 1");
  }

  @Example
  void holdsOnlyTheLastOfConsecutiveWatermarks() {
    BarrierAligner aligner = createAligner(2);
    for (long barrier = 1; barrier <= 2; barrier++) {
      aligner.acceptMessage(0, new Progress(barrier, 1000 * barrier, new Pace(0, 0), 0, 0));
      for (int step = 1; step < 1000; step++)
        aligner.acceptMessage(
            0,
            new Progress(Progress.NO_BARRIER, 1000 * barrier + step, new Pace(step, step), 0, 0));
    }

    aligner.acceptMessage(1, new Progress(1, 5000, Pace.NO_BACKLOG, 0, 0));
    aligner.acceptMessage(1, new Progress(2, 5000, Pace.NO_BACKLOG, 0, 0));

    assertThat(merged.size()).isEqualTo(4);
    assertThat(merged)
        .containsExactly(
            new Progress(1, 1000, new Pace(0, 0), 0, 0),
            new Progress(Progress.NO_BARRIER, 1999, new Pace(999, 999), 0, 0),
            new Progress(2, 2000, new Pace(0, 0), 0, 0),
            new Progress(Progress.NO_BARRIER, 2999, new Pace(999, 999), 0, 0));
  }

  private BarrierAligner createAligner(int inputCount) {
    merged.clear();
    return new BarrierAligner(inputCount, 1, (_, message) -> merged.add((Progress) message));
  }
}
