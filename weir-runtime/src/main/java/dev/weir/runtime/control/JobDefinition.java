package dev.weir.runtime.control;

import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.internal.ParameterLimit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What every process needs to build the same graph.
 *
 * @param jobType the {@link dev.weir.api.Job#getName} of the job
 * @param jarObject the job's jar in the snapshot store, or null for a job on the engine's class
 *     path
 * @param workingDirectory the directory against which relative paths in {@code flags} are resolved
 * @param files the content of each file that a flag names, by absolute path
 */
public record JobDefinition(
    String jobType,
    @Nullable String jarObject,
    Map<String, String> flags,
    String workingDirectory,
    Map<String, byte[]> files) {
  /** Builds the graph once, to check {@code flags} and to capture the files that they name. */
  public static JobDefinition captureDefinition(
      Job job, @Nullable String jarObject, Map<String, String> flags, Path workingDirectory) {
    return captureDefinition(job, jarObject, flags, workingDirectory, JobArguments::readLocalFile);
  }

  /** {@code fileLoader} gets each path as it appears in {@link #files}. */
  public static JobDefinition captureDefinition(
      Job job,
      @Nullable String jarObject,
      Map<String, String> flags,
      Path workingDirectory,
      JobArguments.FileLoader fileLoader) {
    Map<String, byte[]> files = new TreeMap<>();
    JobArguments arguments =
        new JobArguments(
            flags,
            workingDirectory,
            path -> {
              Path normalPath = path.normalize();
              boolean isSameFile = Files.exists(normalPath) && Files.isSameFile(path, normalPath);
              Path storedPath = isSameFile ? normalPath : path;
              byte[] content = fileLoader.loadFile(storedPath);
              files.put(storedPath.toString(), content);
              return content;
            });
    job.buildPipeline(arguments).buildGraph();
    arguments.checkAllFlagsRead();
    return new JobDefinition(
        job.getName(), jarObject, new TreeMap<>(flags), workingDirectory.toString(), files);
  }

  /** Refuses a definition whose JSON this process could not decode within its heap. */
  public static void checkEncodedBytes(long byteCount) {
    ParameterLimit.DEFINITION_BYTES.checkSize(
        "The files that the job's flags name, in Base64", byteCount);
  }

  public JobArguments createArguments() {
    return new JobArguments(
        flags,
        Path.of(workingDirectory),
        path -> {
          byte[] content =
              files.getOrDefault(path.toString(), files.get(path.normalize().toString()));
          if (content == null) throw new IOException("the file was not submitted with the job");
          return content;
        });
  }
}
