package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The JVM silently ignores a command whose class or method was renamed. */
class CompilerCommandsTest {
  static List<String> listPatterns() throws IOException {
    return Files.readAllLines(Path.of("../bin/compiler-commands")).stream()
        .filter(line -> line.contains("inline dev.weir."))
        .map(line -> line.substring(line.indexOf(' ') + 1))
        .toList();
  }

  @ParameterizedTest
  @MethodSource("listPatterns")
  void matchesExistingMethod(String pattern) throws ClassNotFoundException {
    String[] names = pattern.split("::", -1);
    // A template of ClassCopies cannot be initialized.
    Class<?> type = Class.forName(names[0].replace("*", ""), false, getClass().getClassLoader());

    assertThat(type.getDeclaredMethods())
        .extracting(Method::getName)
        .anyMatch(name -> name.matches(names[1].replace("*", ".*")));
  }
}
