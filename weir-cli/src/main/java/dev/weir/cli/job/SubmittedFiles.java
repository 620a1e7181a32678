package dev.weir.cli.job;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobArguments;
import dev.weir.cli.console.Failures;
import dev.weir.runtime.control.JobDefinition;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** The files that a job's flags name on this machine, for the duration of one command. */
public final class SubmittedFiles {
  private final Map<Path, byte[]> contentsByPath = new HashMap<>();

  SubmittedFiles() {}

  /** Reads each path only once, because a second read of a pipe returns no bytes. */
  byte[] loadFile(Path path) throws IOException {
    byte[] content = contentsByPath.get(path);
    if (content == null) {
      content = JobArguments.readLocalFile(path);
      contentsByPath.put(path, content);
    }
    return content;
  }

  /**
   * Returns whether a file has other content than was submitted. A missing file has not changed,
   * because a job can be resumed from any machine. Both cases are reported to {@code log}.
   */
  public boolean hasChangedFile(JobDefinition definition, PrintStream log) {
    boolean hasChangedFile = false;
    for (Map.Entry<String, byte[]> file : definition.files().entrySet()) {
      try {
        if (Arrays.equals(loadFile(Path.of(file.getKey())), file.getValue())) continue;
        log.printf(
            "%s has changed since it was submitted, so this is an upgrade.%n", file.getKey());
        hasChangedFile = true;
      } catch (NoSuchFileException _) {
        log.printf(
            "%s does not exist on this machine; the job keeps the submitted content.%n",
            file.getKey());
      } catch (IOException exception) {
        throw new ConfigurationException(
            "Cannot compare %s with the content that was submitted: %s"
                .formatted(file.getKey(), Failures.describeFailure(exception)),
            exception);
      }
    }
    return hasChangedFile;
  }
}
