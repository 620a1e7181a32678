package dev.weir.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.runtime.control.JobDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SubmittedFilesTest {
  private static final String DESCRIPTOR = "/dev/fd/63";
  private static final Map<String, String> FLAGS = Map.of("table", DESCRIPTOR);
  private static final JobDefinition DEFINITION =
      new JobDefinition("job", null, FLAGS, "/", Map.of(DESCRIPTOR, "first".getBytes(UTF_8)));

  private final SubmittedFiles files = new SubmittedFiles();

  @Test
  void readsRegularFileAgain(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("table"), "first");
    assertThat(files.loadFile(file)).asString(UTF_8).isEqualTo("first");
    Files.writeString(file, "second");

    assertThat(files.loadFile(file)).asString(UTF_8).isEqualTo("second");
  }

  @Test
  void keepsContentOfDescriptorThatNoNewFlagNames() throws IOException {
    files.keepStreams(DEFINITION, FLAGS, Map.of("rate", "2"), System.err);

    assertThat(files.loadFile(Path.of(DESCRIPTOR))).asString(UTF_8).isEqualTo("first");
  }

  @Test
  void refusesDescriptorOfKeptFlag() {
    assertThatThrownBy(
            () -> files.keepStreams(DEFINITION, FLAGS, Map.of("other", DESCRIPTOR), System.err))
        .hasMessageContaining("--other=/dev/fd/63 has the path from which --table was read");
  }
}
