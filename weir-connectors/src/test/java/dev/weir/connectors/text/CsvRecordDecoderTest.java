package dev.weir.connectors.text;

import static dev.weir.connectors.text.JsonRecordDecoderTest.decodeText;
import static dev.weir.connectors.text.JsonRecordDecoderTest.editRandomly;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class CsvRecordDecoderTest {
  private final CsvRecordDecoder<String> decoder =
      new CsvRecordDecoder<>(TestFormats.ID_AND_AMOUNT, new CsvHeader(',', List.of(0, -1, 1)));

  /** A leading space disables the fast path. */
  @Property(tries = 5000, seed = "1")
  void fastPathEqualsFullParser(@ForAll long seed) {
    Random random = new Random(seed);
    String template = random.nextBoolean() ? "%d,5,%d" : "\"%d\",5,\"%d\"";
    String line =
        editRandomly(
            template.formatted(
                random.nextLong() >> random.nextInt(64), random.nextLong() >> random.nextInt(64)),
            random);
    assertThat(decodeText(decoder, line))
        .isEqualTo(decodeText(decoder, " " + line).replace("CSV in ' ", "CSV in '"));
  }
}
