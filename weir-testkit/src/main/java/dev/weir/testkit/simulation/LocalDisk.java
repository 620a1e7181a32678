package dev.weir.testkit.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A worker's cache directory, and what may happen to it between a crash and the next start. */
final class LocalDisk {
  /** The condition in which a worker finds its disk. */
  enum Condition {
    CURRENT,
    /** As it was at an earlier crash. */
    OLD,
    /** Some files have a changed byte. */
    CORRUPT,
    /** Some files are truncated or zeroed, as after a power loss. */
    UNSYNCED_WRITES_LOST,
    EMPTY
  }

  private final SeededRandom random;
  private final Path parentDirectory;
  private final List<Map<Path, byte[]>> imagesAtCrashes = new ArrayList<>();
  private Path directory;

  LocalDisk(SeededRandom random, Path parentDirectory) {
    this.random = random;
    this.parentDirectory = parentDirectory;
    directory = parentDirectory.resolve("0");
  }

  Path getDirectory() {
    return directory;
  }

  /** Continues in a new directory, because the crashed process still holds its files and locks. */
  void remountDisk(Condition condition) {
    try {
      imagesAtCrashes.add(readImage());
      directory = parentDirectory.resolve(Integer.toString(imagesAtCrashes.size()));
      Map<Path, byte[]> image =
          switch (condition) {
            case EMPTY -> Map.of();
            case OLD -> random.drawElement(imagesAtCrashes);
            case CURRENT, CORRUPT, UNSYNCED_WRITES_LOST -> imagesAtCrashes.getLast();
          };
      for (Map.Entry<Path, byte[]> file : image.entrySet()) {
        Path path = directory.resolve(file.getKey());
        Files.createDirectories(Objects.requireNonNull(path.getParent()));
        Files.write(path, damageContent(file.getValue().clone(), condition));
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private byte[] damageContent(byte[] content, Condition condition) {
    if (content.length == 0 || random.nextBoolean()) return content;
    int offset = random.nextInt(content.length);
    if (condition == Condition.CORRUPT) content[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    if (condition == Condition.UNSYNCED_WRITES_LOST) {
      if (random.nextBoolean()) return Arrays.copyOf(content, offset);
      Arrays.fill(content, offset, content.length, (byte) 0);
    }
    return content;
  }

  private Map<Path, byte[]> readImage() throws IOException {
    Map<Path, byte[]> image = new TreeMap<>();
    for (Path path : listPaths(directory)) {
      if (Files.isRegularFile(path))
        image.put(directory.relativize(path), Files.readAllBytes(path));
    }
    return image;
  }

  static void deleteDirectory(Path root) throws IOException {
    for (Path path : listPaths(root).reversed()) Files.delete(path);
  }

  private static List<Path> listPaths(Path root) throws IOException {
    if (!Files.exists(root)) return List.of();
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.toList();
    }
  }
}
