package dev.weir.api.internal.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import org.junit.jupiter.api.Test;

class ChangeSourceFunctionTest {
  /** The CRC-32C of the nine digits is 0xE3069283. Another bucket would hide a saved key. */
  @Test
  void keepsBucketOfSavedFormat() {
    Codec<String> digits =
        Codecs.createCodec(
            "digits", (text, output) -> text.chars().forEach(output::writeByte), _ -> "");

    assertThat(ChangeSourceFunction.computeBucket("123456789", digits)).isEqualTo(0x1283);
  }
}
