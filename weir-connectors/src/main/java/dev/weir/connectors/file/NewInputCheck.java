package dev.weir.connectors.file;

import dev.weir.api.JobHaltedException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Refuses the files of a new job if their records would repeat or be cut short. */
final class NewInputCheck {
  private NewInputCheck() {}

  /** The fingerprints must precede this call, so that they show any write after it. */
  static void checkFiles(List<InputFile> files) throws IOException {
    Map<Path, Path> pathsByRealPath = new HashMap<>();
    Set<Path> unterminatedPaths = new HashSet<>();
    for (InputFile file : files) {
      if (file.getSize() == 0) continue;
      Path realPath = file.path().toRealPath();
      Path otherPath = pathsByRealPath.put(realPath, file.path());
      if (otherPath != null) {
        throw new JobHaltedException(
            "Input files %s and %s are one file, through a symbolic link, so its records would repeat. Remove the link, or start its name with . or _."
                .formatted(otherPath, file.path()));
      }
      if (isLastLineUnterminated(file)) unterminatedPaths.add(realPath);
    }
    OpenFiles.Writer writer = OpenFiles.findWriter(unterminatedPaths).orElse(null);
    if (writer == null) return;
    throw new JobHaltedException(
        "Input file %s ends within a line, and process %d has it open for writing. Start the job when the file is complete and closed."
            .formatted(writer.file(), writer.pid()));
  }

  /** An incomplete gzip file lacks its trailer, and is refused for that. */
  private static boolean isLastLineUnterminated(InputFile file) throws IOException {
    if (InputFile.isCompressed(file.path())) return false;
    byte[] lastByte = new byte[1];
    file.readBytes(file.getSize() - 1, lastByte, 0, 1);
    return lastByte[0] != '\n' && lastByte[0] != '\r';
  }
}
