package dev.weir.iceberg;

import static dev.weir.iceberg.TestOutput.STREAMS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.sink.SinkSession;
import dev.weir.servers.MinioServer;
import dev.weir.servers.PostgresServer;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.util.ThreadPools;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The engine publishes once more after SIGTERM, which ends the library's thread pools. */
class ShutdownTest {
  @Test
  @Timeout(300)
  void publishesAfterLibraryPoolsHaveEnded(@TempDir Path directory) throws Exception {
    try (PostgresServer server = PostgresServer.start()) {
      String log =
          runProgram(
              directory,
              Map.of("PGPASSWORD", server.getPassword()),
              Publisher.class,
              "catalog=postgresql://%s@127.0.0.1:%d/postgres&warehouse=%s"
                  .formatted(server.getUser(), server.getPort(), directory));
      assertThat(log).contains("last_checkpoint=2").doesNotContain("Rejected");
    }
  }

  @Test
  @Timeout(300)
  void uploadsFileOfSeveralPartsDuringShutdown(@TempDir Path directory) throws Exception {
    try (MinioServer minio = MinioServer.start(directory)) {
      String log =
          runProgram(
              directory,
              minio.getClientEnvironment(),
              Uploader.class,
              "s3://" + MinioServer.BUCKET + "/file");
      assertThat(log).contains("length=" + Uploader.FILE_BYTES);
    }
  }

  private static String runProgram(
      Path directory, Map<String, String> environment, Class<?> mainClass, String argument)
      throws IOException, InterruptedException {
    Path log = directory.resolve("program.log");
    ProcessBuilder builder =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName(),
                argument)
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    builder.environment().putAll(environment);
    Process process = builder.start();
    try {
      assertThat(process.waitFor()).as(() -> readLog(log)).isZero();
      return readLog(log);
    } finally {
      process.destroyForcibly();
    }
  }

  private static String readLog(Path log) {
    try {
      return Files.readString(log);
    } catch (IOException exception) {
      return exception.toString();
    }
  }

  /** Publishes to tables whose every commit deletes old metadata and expires snapshots. */
  static final class Publisher {
    private Publisher() {}

    static void main(String[] arguments) throws IOException {
      try (TestOutput output = new TestOutput(arguments[0], null)) {
        output.prepareStreams(STREAMS);
        Table table = output.loadTable(CommitTable.NAME);
        table
            .updateProperties()
            .set(TableProperties.METADATA_PREVIOUS_VERSIONS_MAX, "1")
            .set(TableProperties.MAX_SNAPSHOT_AGE_MS, "1")
            .commit();
        ThreadPools.getWorkerPool().shutdown();
        ThreadPools.getDeleteWorkerPool().shutdown();
        try (SinkSession session = output.openSession(1)) {
          output.publishCheckpoint(session, 1);
          output.publishCheckpoint(session, 2);
        }
        System.out.println(
            "last_checkpoint=" + output.sink.readLastCommit().orElseThrow().checkpoint());
      }
    }
  }

  /** Uploads a file before its exit, and another in a shutdown hook. */
  static final class Uploader {
    static final int FILE_BYTES = 12 << 20;

    private Uploader() {}

    static void main(String[] arguments) {
      WarehouseFileIo io = new WarehouseFileIo();
      io.initialize(Map.of("s3.multipart.part-size-bytes", Integer.toString(5 << 20)));
      writeFile(io, arguments[0] + "1");
      Runtime.getRuntime()
          .addShutdownHook(
              new Thread(
                  () -> {
                    writeFile(io, arguments[0] + "2");
                    writeFile(io, arguments[0] + "3");
                    System.out.println("length=" + io.newInputFile(arguments[0] + "3").getLength());
                  }));
      System.exit(0);
    }

    private static void writeFile(WarehouseFileIo io, String location) {
      try (OutputStream output = io.newOutputFile(location).createOrOverwrite()) {
        output.write(new byte[FILE_BYTES]);
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
  }
}
