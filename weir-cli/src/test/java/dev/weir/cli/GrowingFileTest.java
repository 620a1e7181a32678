package dev.weir.cli;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.Connectors;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.Pipeline;
import dev.weir.cli.testing.CountingJobFiles;
import dev.weir.cli.testing.ProcessTest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class GrowingFileTest extends ProcessTest {
  /** Completes its input file just after it has read the file's last, truncated line. */
  public static final class CompletingJob implements Job {
    record Order(long id, long cents) {}

    @Override
    public String getName() {
      return "completing";
    }

    @Override
    public Pipeline buildPipeline(JobArguments arguments) {
      Path inputFile = arguments.resolvePath("upload.csv");
      Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
      pipeline
          .readSource("orders", Connectors.createSource(arguments, "input", Order.class))
          .mapRecords(
              order -> {
                try {
                  Files.writeString(inputFile, "690\n", APPEND);
                  return order;
                } catch (IOException exception) {
                  throw new UncheckedIOException(exception);
                }
              })
          .writeAppends("rows", Order.class);
      return pipeline;
    }
  }

  @Test
  void haltsBeforeLastCheckpointWhenFileIsCompletedAfterItWasRead() throws Exception {
    CountingJobFiles.writeJar(
        directory, CompletingJob.class, "job.jar", getClass().getSimpleName() + "$");
    Files.writeString(directory.resolve("upload.csv"), "id,cents\n1,24");
    weir.tryCommand(
            "run completing --jar job.jar --input upload.csv --output output --directory state"
                + " --checkpoint-interval 1h")
        .assertFailure(6, "upload.csv has changed since the job started: it has 17 bytes, not 13");
    assertThat(CountingJobFiles.listCheckpoints(output)).isEmpty();
  }
}
