package dev.weir.connectors.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.sink.SinkSession;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A JVM loads a codec's native library only once, so each test publishes in a child process. */
class OutputCodecTest extends TransactionLogFixture {
  @ParameterizedTest
  @CsvSource({"direct,zstd,producer", "producer,zstd,producer", "direct,lz4,snappy"})
  void waitsForSpaceToUnpackCodec(
      String writer, String sinkCodec, String topicCodec, @TempDir Path directory)
      throws Exception {
    TestOutput output = createOutput(writer + "-" + sinkCodec, writer);
    output.setTopicConfig(admin, "commits", "compression.type", topicCodec);
    TestOutput otherOutput = createOutput("other-" + writer + "-" + sinkCodec, writer);
    Path logFile = directory.resolve("publisher.log");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path"),
                Publisher.class.getName(),
                output.prefix,
                cluster.getBootstrapServers(),
                writer,
                sinkCodec,
                otherOutput.prefix)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    try {
      assertThat(process.waitFor()).as("%s", Files.readString(logFile)).isZero();
    } finally {
      process.destroyForcibly();
    }
    output.assertPublished(1);
  }

  static final class Publisher {
    private static final List<String> DIRECTORY_PROPERTIES =
        List.of("ZstdTempFolder", "org.xerial.snappy.tempdir");

    /**
     * Like a full disk, it is writable, has 0 free bytes and accepts no file. It needs no mount.
     */
    private static final String FULL_DISK_PATH = "/proc/self/comm";

    private Publisher() {}

    public static void main(String[] arguments) throws IOException {
      TestOutput output = new TestOutput(arguments[0], arguments[1], arguments[1], arguments[2]);
      String sinkCodec = arguments[3];
      output.flags.put("kafka-compression", sinkCodec);
      DIRECTORY_PROPERTIES.forEach(property -> System.setProperty(property, FULL_DISK_PATH));
      assertFullDiskFailure(() -> output.publishInNewSession(1));
      if (sinkCodec.equals("zstd")) assertFullDiskFailure(output.createSink()::warmUpWriter);
      assertFullDiskFailure(() -> output.createSink().checkReachable(List.of(TestOutput.STREAM)));
      if (sinkCodec.equals("zstd")) {
        output.flags.put("kafka-compression", "lz4");
        output.createSink().checkReachable(List.of(TestOutput.STREAM));
        output.flags.put("kafka-compression", sinkCodec);
      }
      // An output that needs no library must pass its probe.
      new TestOutput(arguments[4], arguments[1], arguments[1], arguments[2])
          .createSink()
          .checkReachable(List.of(TestOutput.STREAM));

      DIRECTORY_PROPERTIES.forEach(System::clearProperty);
      output.createSink().checkReachable(List.of(TestOutput.STREAM));
      try (SinkSession session = output.openSession(1)) {
        if (session.getLastCommit().isEmpty()) output.publishCheckpoint(session, 1);
      }
    }

    private static void assertFullDiskFailure(ThrowingCallable action) {
      assertThatThrownBy(action)
          .isInstanceOf(IOException.class)
          .hasMessageContaining("library cannot be unpacked");
    }
  }
}
