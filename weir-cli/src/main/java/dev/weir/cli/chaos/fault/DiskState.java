package dev.weir.cli.chaos.fault;

import dev.weir.cli.chaos.cluster.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/** The disk with which a killed worker restarts. */
enum DiskState {
  CURRENT,
  /** The disk as it was at an earlier kill. */
  OLD,
  /** Each file is truncated, or has bytes changed throughout. */
  CORRUPT,
  EMPTY;

  private static final int CORRUPTION_STRIDE_BYTES = 4096;

  /** Returns the resulting state, which is {@link #CURRENT} if there is no old disk yet. */
  DiskState prepareDisk(FaultContext context, Node worker) throws IOException {
    Path directory = worker.process().getDataDirectory();
    Path oldDirectory =
        context.cluster().getDirectory().resolve("old-disks").resolve(worker.name());
    boolean hasOldDisk = Files.exists(oldDirectory);
    if (!hasOldDisk) PathUtils.copyDirectory(directory, Files.createDirectories(oldDirectory));
    switch (this) {
      case CURRENT -> {}
      case OLD -> {
        if (!hasOldDisk) return CURRENT;
        worker.process().wipe();
        PathUtils.copyDirectory(oldDirectory, directory);
        PathUtils.deleteDirectory(oldDirectory);
      }
      case CORRUPT -> corruptFiles(directory, context.random());
      case EMPTY -> worker.process().wipe();
    }
    return this;
  }

  private static void corruptFiles(Path directory, Random random) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
        byte[] bytes = Files.readAllBytes(file);
        if (bytes.length == 0) continue;
        if (random.nextInt(4) == 0) {
          bytes = Arrays.copyOf(bytes, random.nextInt(bytes.length));
        } else {
          for (int index = random.nextInt(bytes.length);
              index < bytes.length;
              index += CORRUPTION_STRIDE_BYTES) {
            bytes[index] ^= (byte) (1 << random.nextInt(Byte.SIZE));
          }
        }
        Files.write(file, bytes);
      }
    }
  }
}
