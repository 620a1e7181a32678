import dev.weir.api.Connectors;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.Pipeline;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.locks.LockSupport;

/** Copies 100 rows per second, and creates one file in {@code --resource-directory} for each thread. */
public final class ThreadLocalJob implements Job {
  private static final ThreadLocal<File> RESOURCE = new ThreadLocal<>();

  record Row(long id) {}

  @Override
  public String getName() {
    return "thread-local";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    File directory = new File(arguments.getString("resource-directory", ""));
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    pipeline
        .readSource("input", Connectors.createSource(arguments, "input", Row.class))
        .partitionByKey(Row::id, Long.class, Row.class)
        .<Row>applyFunction(
            "copy",
            _ ->
                (row, context) -> {
                  if (RESOURCE.get() == null) RESOURCE.set(createResource(directory));
                  LockSupport.parkNanos(10_000_000);
                  context.emitRecord(row);
                })
        .writeAppends("rows", Row.class);
    return pipeline;
  }

  private static File createResource(File directory) {
    try {
      return File.createTempFile("resource", null, directory);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
