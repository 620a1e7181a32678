package dev.weir.api.internal;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PropertiesFileTest {
  @TempDir private Path directory;

  @Test
  void skipsByteOrderMarksAndCommentsOfAnyEncoding() throws IOException {
    Path file = Files.writeString(directory.resolve("file"), "\uFEFFa=ü\r\n\uFEFFb=2");
    assertThat(PropertiesFile.readProperties(file)).isEqualTo(Map.of("a", "ü", "b", "2"));
    Files.writeString(file, "# ü\na=1", ISO_8859_1);
    assertThat(PropertiesFile.readProperties(file)).isEqualTo(Map.of("a", "1"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"ISO-8859-1", "UTF-16", "UTF-16LE"})
  void refusesAnotherEncodingWithoutShowingValues(String encoding) throws IOException {
    Path file =
        Files.writeString(directory.resolve("file"), "password=hünter2", Charset.forName(encoding));
    assertThatThrownBy(() -> PropertiesFile.readProperties(file))
        .hasMessageContaining("UTF-8")
        .hasMessageNotContaining("nter2");
  }
}
