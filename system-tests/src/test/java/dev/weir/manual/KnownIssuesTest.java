package dev.weir.manual;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KnownIssuesTest {
  private static final Path TEST_DIRECTORY = Path.of("known-issues");

  @Test
  void listsExactlyTheExpectedFailures() throws IOException {
    String readme = Files.readString(Path.of("../README.md"));
    List<String> listedNames =
        Pattern.compile("`([a-z]+/[a-z0-9-]+)`")
            .matcher(readme.substring(readme.indexOf("## Known issues")))
            .results()
            .map(result -> result.group(1))
            .toList();
    try (Stream<Path> files = Files.walk(TEST_DIRECTORY)) {
      assertThat(
              files
                  .filter(file -> file.endsWith("reproduce"))
                  .map(file -> TEST_DIRECTORY.relativize(file.getParent()).toString()))
          .containsExactlyInAnyOrderElementsOf(listedNames);
    }
  }
}
