package dev.weir.api.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WideRecordTest {
  @ParameterizedTest
  @CsvSource({"int, 253", "String, 254", "long, 127"})
  void namesRecordWithTooManyComponents(
      String componentType, int componentCount, @TempDir Path directory) throws Exception {
    String source =
        IntStream.range(0, componentCount)
            .mapToObj(index -> componentType + " field" + index)
            .collect(Collectors.joining(",", "record Wide(", ") {}"));
    Path file = Files.writeString(directory.resolve("Wide.java"), source);
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, file.toString()))
        .isZero();
    try (URLClassLoader loader = new URLClassLoader(new URL[] {directory.toUri().toURL()})) {
      Class<?> type = loader.loadClass("Wide");

      assertThatThrownBy(() -> Codecs.forClass(type))
          .isInstanceOf(ConfigurationException.class)
          .hasMessageContaining("Wide has more than 252 components");
    }
  }
}
