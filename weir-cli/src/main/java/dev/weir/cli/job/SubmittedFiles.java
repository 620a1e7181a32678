package dev.weir.cli.job;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobArguments;
import dev.weir.cli.console.Failures;
import dev.weir.runtime.control.JobDefinition;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** The files that a job's flags name on this machine, for the duration of one command. */
public final class SubmittedFiles {
  private static final Pattern DESCRIPTOR_PATTERN =
      Pattern.compile("/dev/stdin|(/dev|/proc/[^/]+)/fd/\\d+");

  private final Map<Path, byte[]> contentsByPath = new HashMap<>();

  SubmittedFiles() {}

  /** Returns whether {@code path} is a pipe, a device or a descriptor of the reading process. */
  private static boolean isStream(Path path) {
    return DESCRIPTOR_PATTERN.matcher(path.toString()).matches()
        || (Files.exists(path) && !Files.isRegularFile(path) && !Files.isDirectory(path));
  }

  /**
   * Keeps the submitted content of each stream that none of {@code newFlags} names, because in this
   * process its path gives other bytes. {@code keptFlags} are the job's other flags.
   */
  public void keepStreams(
      JobDefinition definition,
      Map<String, String> keptFlags,
      Map<String, String> newFlags,
      PrintStream log) {
    for (Map.Entry<String, byte[]> file : definition.files().entrySet()) {
      Path path = Path.of(file.getKey());
      if (!isStream(path)) continue;
      Optional<String> keptFlag = findFlag(keptFlags, definition, path);
      Optional<String> newFlag = findFlag(newFlags, definition, path);
      if (newFlag.isEmpty()) {
        contentsByPath.put(path, file.getValue());
        keptFlag.ifPresent(
            name ->
                log.printf(
                    "--%s was read from the stream %s; the job keeps the submitted content.%n",
                    name, path));
      } else if (keptFlag.isPresent()) {
        throw new ConfigurationException(
            "--%s=%s has the path from which --%s was read. Pass both flags, or use a regular file."
                .formatted(newFlag.get(), path, keptFlag.get()));
      }
    }
  }

  private static Optional<String> findFlag(
      Map<String, String> flags, JobDefinition definition, Path path) {
    Path directory = Path.of(definition.workingDirectory());
    return flags.entrySet().stream()
        .filter(flag -> directory.resolve(flag.getValue()).normalize().equals(path.normalize()))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  /** Reads a stream only once, because a second read returns no bytes. A file may have changed. */
  byte[] loadFile(Path path) throws IOException {
    byte[] content = contentsByPath.get(path);
    if (content == null) {
      content = JobArguments.readLocalFile(path);
      if (isStream(path)) contentsByPath.put(path, content);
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
