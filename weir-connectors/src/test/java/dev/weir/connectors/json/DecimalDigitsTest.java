package dev.weir.connectors.json;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.codec.ByteArrayOutput;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DecimalDigitsTest {
  @Test
  void writesEveryValueOfEachLane() {
    LongStream.range(0, 10_000).forEach(lane -> assertDigits(lane * 10_000 + 9_999 - lane));
    LongStream.range(0, 10_000).forEach(DecimalDigitsTest::assertDigits);
  }

  @Test
  void writesValuesAtEachChangeOfLength() {
    LongStream.iterate(1, power -> power * 10)
        .limit(19)
        .flatMap(power -> LongStream.of(power - 1, power, -power, 1 - power))
        .forEach(DecimalDigitsTest::assertDigits);
    assertDigits(Long.MIN_VALUE);
    assertDigits(Long.MAX_VALUE);
  }

  @Test
  void writesRandomValuesOfAnyLength() {
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < 20_000; index++)
      assertDigits(random.nextLong() >> random.nextInt(Long.SIZE));
  }

  private static void assertDigits(long value) {
    ByteArrayOutput output = new ByteArrayOutput(0);
    output.writeByte('=');
    DecimalDigits.writeLong(value, output);
    assertThat(new String(output.toByteArray(), US_ASCII)).isEqualTo("=" + value);
  }
}
