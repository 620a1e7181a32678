package dev.weir.runtime.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class HotKeySamplerTest {
  private final HotKeySampler sampler =
      new HotKeySampler(key -> "key " + ByteBuffer.wrap(key).getInt());
  private final Random random = new Random(1);
  private final ByteBuffer reusedKey = ByteBuffer.allocate(4);

  @Test
  void namesOnlyAKeyWithAMajority() {
    addRounds(0.3);
    assertThat(sampler.getHotKey()).isEmpty();
    addRounds(0.7);
    assertThat(sampler.getHotKey()).isEqualTo("key -7");
    addRounds(0);
    assertThat(sampler.getHotKey()).isEmpty();
  }

  private void addRounds(double hotFraction) {
    for (int index = 0; index < 2 * HotKeySampler.ROUND_SAMPLE_COUNT; index++)
      sampler.addSample(reusedKey.putInt(0, random.nextDouble() < hotFraction ? -7 : index));
  }
}
