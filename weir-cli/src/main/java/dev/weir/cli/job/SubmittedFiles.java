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
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** The files that a job's flags name on this machine, for the duration of one command. */
public final class SubmittedFiles {
  private static final Pattern DESCRIPTOR_PATTERN =
      Pattern.compile("/dev/stdin|(/dev|/proc/.+)/fd/\\d+");
  private static final Path NULL_DEVICE = Path.of("/dev/null");
  private static final String MISSING_FILE_FORMAT =
      "%s does not exist on this machine; the job keeps the submitted content.%n";

  /** The number of symbolic links that Linux follows in one path. */
  private static final int MAX_LINK_COUNT = 40;

  private final Map<Path, byte[]> contentsByPath = new HashMap<>();

  SubmittedFiles() {}

  /**
   * Returns whether {@code path} leads to a pipe, a device with content or a process's descriptor.
   * Follows links one at a time, because a descriptor is itself a link to the file that is open.
   */
  private static boolean isStream(Path path) {
    try {
      Path target = path;
      for (int linkCount = 0; linkCount <= MAX_LINK_COUNT; linkCount++) {
        Path parent = target.toAbsolutePath().getParent();
        // The directory of a process that has ended is absent.
        if (parent != null && Files.exists(parent))
          target = parent.toRealPath().resolve(target.getFileName());
        if (DESCRIPTOR_PATTERN.matcher(target.toString()).matches()) return true;
        if (!Files.isSymbolicLink(target))
          return !target.equals(NULL_DEVICE)
              && Files.readAttributes(target, BasicFileAttributes.class).isOther();
        target = target.resolveSibling(Files.readSymbolicLink(target));
      }
    } catch (IOException _) {
      // Reading the path reports the failure.
    }
    return false;
  }

  /**
   * Keeps the submitted content of each stream that none of {@code newFlags} names, because in this
   * process its path gives other bytes. {@code keptFlags} are the job's other flags. A missing file
   * of those may have been a stream, and is kept too.
   */
  public void keepStreams(
      JobDefinition definition,
      Map<String, String> keptFlags,
      Map<String, String> newFlags,
      PrintStream log) {
    for (Map.Entry<String, byte[]> file : definition.files().entrySet()) {
      Path path = Path.of(file.getKey());
      Optional<String> keptFlag = findFlag(keptFlags, definition, path);
      Optional<String> newFlag = findFlag(newFlags, definition, path);
      if (!isStream(path)) {
        if (keptFlag.isPresent() && newFlag.isEmpty() && Files.notExists(path)) {
          contentsByPath.put(path, file.getValue());
          log.printf(MISSING_FILE_FORMAT, path);
        }
        continue;
      }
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
    // The definition has normalized the path where the file existed.
    if (content == null && Files.notExists(path)) content = contentsByPath.get(path.normalize());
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
        log.printf(MISSING_FILE_FORMAT, file.getKey());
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
