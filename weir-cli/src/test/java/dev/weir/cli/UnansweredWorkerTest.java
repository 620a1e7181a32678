package dev.weir.cli;

import static dev.weir.cli.testing.Weir.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.testing.ProcessTest;
import dev.weir.runtime.protocol.MessageCodec;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UnansweredWorkerTest extends ProcessTest {
  /** A leader of an earlier build closes each connection without a frame, as a dead one does. */
  @Test
  void logsProtocolVersionIfLeaderNeverAnswers() throws Exception {
    weir.runCommand("cluster start --directory cluster --workers 1 --coordinators 1");
    long pid = weir.readJson("status --cluster cluster").at("/coordinators/0/pid").asLong();
    ProcessHandle.of(pid).orElseThrow().destroyForcibly();

    try (Stream<Path> files = Files.walk(directory.resolve("cluster"), 2)) {
      Path logFile = files.filter(file -> file.endsWith("worker-1.log")).findAny().orElseThrow();
      assertThat(
              waitUntil(() -> Files.readString(logFile), log -> log.contains("without an answer")))
          .contains("protocol version of this process is " + MessageCodec.VERSION_PREFIX.strip());
    }
  }
}
