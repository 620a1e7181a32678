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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SubmittedFilesTest {
  private static final String DESCRIPTOR = "/dev/fd/63";
  private static final Map<String, String> FLAGS = Map.of("table", DESCRIPTOR);
  private static final JobDefinition DEFINITION = createDefinition(DESCRIPTOR, "first");

  private final SubmittedFiles files = new SubmittedFiles();

  private static JobDefinition createDefinition(String path, String content) {
    return new JobDefinition(
        "job", null, Map.of("table", path), "/", Map.of(path, content.getBytes(UTF_8)));
  }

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

  @ParameterizedTest
  @ValueSource(
      strings = {"link", "link-to-link", "descriptors/9999", "/dev/./fd/9999", "/proc/0/fd/3"})
  void keepsContentOfDescriptorUnderAnotherPath(String name, @TempDir Path directory)
      throws IOException {
    Files.createSymbolicLink(directory.resolve("link"), Path.of("/dev/fd/9999"));
    Files.createSymbolicLink(directory.resolve("link-to-link"), Path.of("link"));
    Files.createSymbolicLink(directory.resolve("descriptors"), Path.of("/dev/fd"));
    Path path = directory.resolve(name);
    JobDefinition definition = createDefinition(path.toString(), "first");

    files.keepStreams(definition, definition.flags(), Map.of(), System.err);

    assertThat(files.loadFile(path)).asString(UTF_8).isEqualTo("first");
  }

  @Test
  void readsLinkedFileAgainAndReportsLinkCycle(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("table"), "second");
    Path link = Files.createSymbolicLink(directory.resolve("link"), file);
    JobDefinition definition = createDefinition(link.toString(), "first");

    files.keepStreams(definition, definition.flags(), Map.of(), System.err);
    assertThat(files.loadFile(link)).asString(UTF_8).isEqualTo("second");

    Files.delete(file);
    Files.createSymbolicLink(file, link);
    files.keepStreams(definition, definition.flags(), Map.of(), System.err);
    assertThatThrownBy(() -> files.loadFile(link)).isInstanceOf(IOException.class);
  }

  @Test
  void keepsContentOfMissingFileUnlessNewFlagNamesIt(@TempDir Path directory) throws IOException {
    Path path = directory.resolve("deleted");
    JobDefinition definition = createDefinition(path.toString(), "first");

    files.keepStreams(definition, Map.of(), definition.flags(), System.err);
    assertThatThrownBy(() -> files.loadFile(path)).isInstanceOf(IOException.class);

    files.keepStreams(definition, definition.flags(), Map.of("rate", "2"), System.err);
    assertThat(files.loadFile(path)).asString(UTF_8).isEqualTo("first");
    assertThat(files.loadFile(directory.resolve("./deleted"))).asString(UTF_8).isEqualTo("first");
  }

  @Test
  void acceptsNullDeviceForSeveralFlags() throws IOException {
    JobDefinition definition = createDefinition("/dev/null", "");

    files.keepStreams(definition, definition.flags(), Map.of("other", "/dev/null"), System.err);

    assertThat(files.loadFile(Path.of("/dev/null"))).isEmpty();
  }

  @Test
  void refusesDescriptorOfKeptFlag() {
    assertThatThrownBy(
            () -> files.keepStreams(DEFINITION, FLAGS, Map.of("other", DESCRIPTOR), System.err))
        .hasMessageContaining("--other=/dev/fd/63 has the path from which --table was read");
  }
}
