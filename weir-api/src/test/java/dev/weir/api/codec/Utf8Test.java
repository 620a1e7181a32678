package dev.weir.api.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class Utf8Test {
  @Provide
  Arbitrary<String> generateTexts() {
    return Arbitraries.oneOf(
            List.of(
                Arbitraries.of(0, (int) '?', 0xED, 0xD7FF, 0xE000, 0xFFFD, 0x1F600),
                Arbitraries.integers().between(0xD800, 0xDFFF),
                Arbitraries.integers().between(0, Character.MAX_CODE_POINT)))
        .map(Character::toString)
        .list()
        .ofMaxSize(6)
        .map(parts -> parts.stream().collect(joining()));
  }

  /** Saved keys and their key groups depend on the bytes of well-formed text. */
  @Property(seed = "1", tries = 5000)
  void decodesAnyTextAndKeepsTheBytesOfWellFormedText(@ForAll("generateTexts") String text) {
    byte[] bytes = Utf8.encodeString(text);
    boolean isWellFormed = UTF_8.newEncoder().canEncode(text);
    assertThat(Utf8.decodeString(bytes)).isEqualTo(text);
    assertThat(Utf8.hasUnpairedSurrogate(text)).isEqualTo(!isWellFormed);
    if (isWellFormed) assertThat(bytes).isEqualTo(text.getBytes(UTF_8));
  }

  @Property(seed = "1", tries = 2000)
  void encodesLongTextLikeItsParts(@ForAll("generateTexts") String text) {
    for (String prefix : List.of("a".repeat(100), "a?".repeat(50), "é?".repeat(50))) {
      HexFormat hex = HexFormat.of();
      assertThat(hex.formatHex(Utf8.encodeString(prefix + text)))
          .isEqualTo(
              hex.formatHex(prefix.getBytes(UTF_8)) + hex.formatHex(Utf8.encodeString(text)));
    }
  }

  @Example
  void findsOneNonAsciiCharacterAtAnyIndex() {
    for (int length = 0; length < 40; length++) {
      for (int index = 0; index <= length; index++) {
        String text = "a".repeat(index) + "é" + "a".repeat(length - index);
        ByteArrayOutput output = new ByteArrayOutput(0);
        output.writeString("a".repeat(length));
        output.writeString(text);
        ByteArrayInput input = new ByteArrayInput(output.toByteArray());

        assertThat(input.readString()).isEqualTo("a".repeat(length));
        assertThat(input.readString()).isEqualTo(text);
      }
    }
  }

  @Example
  void encodesUnpairedSurrogateAsItsCodePoint() {
    assertThat(HexFormat.of().formatHex(Utf8.encodeString("\udfff\ud83d😀a")))
        .isEqualTo("edbfbf" + "eda0bd" + "f09f9880" + "61");
  }
}
