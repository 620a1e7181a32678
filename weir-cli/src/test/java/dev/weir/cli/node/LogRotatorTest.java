package dev.weir.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileOutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogRotatorTest {
  private static final int MAX_BYTES = 1000;

  @Test
  void losesNoLineThatIsWrittenDuringARotation(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("worker.log");
    Path previousFile = directory.resolve("worker.log.1");
    List<String> expectedLines = IntStream.range(0, 50_000).mapToObj(Integer::toString).toList();
    List<String> lines = new ArrayList<>();
    try (PrintStream log =
        new PrintStream(new FileOutputStream(file.toFile(), true), true, UTF_8)) {
      LogRotator rotator = new LogRotator(file, log, MAX_BYTES);
      Thread writer = Thread.ofPlatform().start(() -> expectedLines.forEach(log::println));
      for (boolean isWriting = true; isWriting; ) {
        isWriting = writer.isAlive();
        rotator.rotateIfFull();
        if (Files.exists(previousFile)) {
          lines.addAll(Files.readAllLines(previousFile));
          Files.delete(previousFile);
        }
      }
    }
    assertThat(Files.size(file)).isLessThan(MAX_BYTES);
    lines.addAll(Files.readAllLines(file));
    assertThat(lines).isEqualTo(expectedLines);
  }
}
