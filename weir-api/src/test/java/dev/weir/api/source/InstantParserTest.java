package dev.weir.api.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class InstantParserTest {
  @Test
  void agreesWithTheLibraryOnUsualAndDamagedTimes() {
    Random random = new Random(1);
    int validCount = 0;
    for (int index = 0; index < 20_000; index++) {
      StringBuilder text =
          new StringBuilder(
              Instant.ofEpochSecond(random.nextLong(-62_000_000_000L, 253_000_000_000L))
                  .toString());
      if (random.nextBoolean())
        text.insert(text.length() - 1, ".9876543210".substring(0, random.nextInt(12)));
      // The separators of the other accepted spellings stay, because the library refuses those.
      int position = random.nextInt(text.length() - 1);
      if (random.nextBoolean() && position != 10 && position != 16)
        text.setCharAt(position, "0123469x/".charAt(random.nextInt(9)));
      Optional<Instant> expected = parseWithLibrary(text.toString());
      assertThat(parseInstant(text.toString())).as(text.toString()).isEqualTo(expected);
      if (expected.isPresent()) validCount++;
    }
    assertThat(validCount).isBetween(10_000, 19_000);
  }

  @Test
  void acceptsLeapSecondAndEndOfDay() {
    assertThat(parseInstant("2016-12-31T23:59:60Z"))
        .hasValue(Instant.parse("2016-12-31T23:59:59Z"));
    assertThat(parseInstant("2016-12-31T24:00:00Z"))
        .hasValue(Instant.parse("2017-01-01T00:00:00Z"));
  }

  private static Optional<Instant> parseInstant(String text) {
    try {
      return Optional.of(InstantParser.parseInstant("time", text));
    } catch (InvalidRecordException _) {
      return Optional.empty();
    }
  }

  private static Optional<Instant> parseWithLibrary(String text) {
    try {
      return Optional.of(Instant.parse(text));
    } catch (DateTimeParseException _) {
      return Optional.empty();
    }
  }
}
