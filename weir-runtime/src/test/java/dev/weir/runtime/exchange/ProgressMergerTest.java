package dev.weir.runtime.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.runtime.exchange.ExchangeMessage.Progress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class ProgressMergerTest {
  @Property(seed = "1", tries = 300)
  void emitsEachBarrierOnceWithTheLowestWatermarkAtThatBarrier(
      @ForAll @IntRange(min = 1, max = 6) int inputCount, @ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Progress> merged = new ArrayList<>();
    ProgressMerger merger = new ProgressMerger(inputCount, (progress, _) -> merged.add(progress));
    long[] watermarks = new long[inputCount];
    Map<Integer, Long> watermarksAtBarrier = new HashMap<>();
    List<Progress> expectedBarriers = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      int input = random.nextInt(inputCount);
      long watermark = watermarks[input] += random.nextInt(5);
      boolean isBarrier =
          random.nextInt(3) == 0 && watermarksAtBarrier.putIfAbsent(input, watermark) == null;
      long barrier = isBarrier ? expectedBarriers.size() + 1 : Progress.NO_BARRIER;
      merger.acceptProgress(input, createProgress(barrier, watermark), false);
      if (watermarksAtBarrier.size() == inputCount) {
        long lowest = watermarksAtBarrier.values().stream().min(Long::compare).orElseThrow();
        expectedBarriers.add(new Progress(1, barrier, lowest, Long.MAX_VALUE, input));
        watermarksAtBarrier.clear();
        assertThat(merged.getLast().watermark())
            .isEqualTo(Arrays.stream(watermarks).min().orElseThrow());
      }
      assertThat(merged.stream().filter(progress -> progress.barrier() != Progress.NO_BARRIER))
          .containsExactlyElementsOf(expectedBarriers);
    }
    assertThat(merged.stream().map(Progress::watermark).toList()).isSorted();
  }

  @Example
  void emitsOnlyChangesAndMakesBarriersUrgent() {
    List<String> merged = new ArrayList<>();
    ProgressMerger merger =
        new ProgressMerger(
            2, (progress, isUrgent) -> merged.add(progress.watermark() + " " + isUrgent));
    merger.acceptProgress(0, createProgress(Progress.NO_BARRIER, 10), false);
    assertThat(merged).isEmpty();
    merger.acceptProgress(1, createProgress(Progress.NO_BARRIER, 20), false);
    merger.acceptProgress(1, createProgress(1, 30), false);
    merger.acceptProgress(0, createProgress(1, 10), false);
    assertThat(merged).containsExactly("10 false", "10 true");
  }

  @Example
  void passesThePaceOfAnInputThatWaitsAtItsBarrier() {
    List<Long> paces = new ArrayList<>();
    ProgressMerger merger =
        new ProgressMerger(2, (progress, _) -> paces.add(progress.paceWatermark()));
    merger.acceptProgress(0, new Progress(1, 1, 5, 5, 0), false);
    merger.acceptProgress(0, new Progress(1, Progress.NO_BARRIER, 9, 9, 0), false);
    merger.acceptProgress(0, createProgress(Progress.NO_BARRIER, 9), false);
    assertThat(paces).containsExactly(5L, 9L, Long.MAX_VALUE);
  }

  @Example
  void refusesASecondBarrierBeforeAlignment() {
    ProgressMerger merger = new ProgressMerger(2, (_, _) -> {});
    merger.acceptProgress(1, createProgress(1, 0), false);
    assertThatThrownBy(() -> merger.acceptProgress(1, createProgress(2, 0), false))
        .hasMessageContaining("Input 1 sent barrier 2");
  }

  private static Progress createProgress(long barrier, long watermark) {
    return new Progress(1, barrier, watermark, Long.MAX_VALUE, 0);
  }
}
