package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettingsFileTest {
  @TempDir Path directory;

  @Test
  void addsSettingsThatTheCommandLineLacks() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("a"), "\uFEFFport = 1\r\n\r\n# note\r\n name=a b=c \r\ncores=2\r\n");
    assertThat(
            SettingsFile.expandArguments(
                List.of("worker", "--settings", file.toString(), "--cores=3")))
        .containsExactly("worker", "--cores=3", "--port=1", "--name=a b=c");
  }

  @ParameterizedTest
  @CsvSource({
    "output = billing=a, --output b, --output=billing=a",
    "output = a, --output=billing=b, --output=a",
    "output.billing = a, --output billing=b,",
    "output = billing=a, --output.billing b,",
    "output = billing=a, --unset output.billing,"
  })
  void overridesOnlyTheOutputOfTheSameStream(String line, String given, String expectedAddition)
      throws IOException {
    Path file = Files.writeString(directory.resolve("a"), line);
    String expected = expectedAddition == null ? given : given + " " + expectedAddition;
    assertThat(SettingsFile.expandArguments(List.of((given + " --settings=" + file).split(" "))))
        .containsExactly(expected.split(" "));
  }

  @Test
  void refusesValueThatHasAnotherReading() throws IOException {
    Path file = directory.resolve("a");
    for (String value :
        List.of(
            "Berlin  # the pilot",
            "# none",
            "\"Berlin\"",
            "'Berlin'",
            "Berlin ; note",
            "Berlin# note",
            "Berlin // note",
            "\"Berlin\";",
            "\u201cBerlin\u201d",
            "orders=\"sub\"",
            "= Berlin",
            "Berlin\u200b")) {
      Files.writeString(file, "city = " + value);
      assertThatThrownBy(() -> SettingsFile.expandArguments(List.of("--settings=" + file)))
          .hasMessageContaining("pass --city on the command line");
    }
    Files.writeString(file, "city = München", StandardCharsets.ISO_8859_1);
    assertThatThrownBy(() -> SettingsFile.expandArguments(List.of("--settings=" + file)))
        .hasMessageContaining("is not UTF-8");

    Files.writeString(file, "city\u00a0=\u00a0München#2 \"Ost\"\u00a0");
    assertThat(SettingsFile.expandArguments(List.of("--settings=" + file)))
        .containsExactly("--city=München#2 \"Ost\"");
  }

  @Test
  void namesInvalidLineWithoutRepeatingIt() throws IOException {
    Path file = Files.writeString(directory.resolve("a"), "port = 1\nhunter2\n");
    assertThatThrownBy(() -> SettingsFile.expandArguments(List.of("--settings=" + file)))
        .hasMessageStartingWith("Line 2 of")
        .hasMessageNotContaining("hunter2");
  }
}
