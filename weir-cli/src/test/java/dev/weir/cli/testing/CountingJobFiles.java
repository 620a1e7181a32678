package dev.weir.cli.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Packages {@link CountingJob}, which no class path lists as a service, and checks its output. */
public final class CountingJobFiles {
  private static final Path CLASS_DIRECTORY = Path.of("target", "test-classes");

  private CountingJobFiles() {}

  public static Path writeJar(Path directory) throws IOException {
    return writeJar(directory, CountingJob.class, "counting.jar", "Counting");
  }

  /**
   * Writes a jar of {@code job} and the test classes whose names start with {@code classPrefix}.
   */
  public static Path writeJar(Path directory, Class<?> job, String fileName, String classPrefix)
      throws IOException {
    Path jarFile = directory.resolve(fileName);
    try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(jarFile));
        Stream<Path> files = Files.walk(CLASS_DIRECTORY)) {
      jar.putNextEntry(new JarEntry("META-INF/services/dev.weir.api.Job"));
      jar.write(job.getName().getBytes(UTF_8));
      for (Path file :
          files.filter(path -> path.getFileName().toString().startsWith(classPrefix)).toList()) {
        jar.putNextEntry(new JarEntry(CLASS_DIRECTORY.relativize(file).toString()));
        Files.copy(file, jar);
      }
    }
    return jarFile;
  }

  /** Adds {@code byteCount} incompressible bytes to a jar. */
  public static void addLibrary(Path jarFile, int byteCount) throws IOException {
    byte[] library = new byte[byteCount];
    new Random(1).nextBytes(library);
    try (FileSystem jar = FileSystems.newFileSystem(jarFile, Map.of("noCompression", true))) {
      Files.write(jar.getPath("library.bin"), library);
    }
  }

  /** Returns the published checkpoints' directories in order. */
  public static List<Path> listCheckpoints(Path output) throws IOException {
    if (!Files.exists(output)) return List.of();
    try (Stream<Path> entries = Files.list(output)) {
      return entries
          .filter(path -> path.getFileName().toString().startsWith("checkpoint-"))
          .sorted()
          .toList();
    }
  }

  /** Returns the offset in the last commit record. */
  public static long readPublishedOffset(Path output) throws IOException {
    List<Path> checkpoints = listCheckpoints(output);
    return checkpoints.isEmpty() ? 0 : readOffset(checkpoints.getLast());
  }

  /** Waits until {@code output} covers more input than it does now. */
  public static void waitForProgress(Path output) throws Exception {
    long offset = readPublishedOffset(output);
    Weir.waitUntil(() -> readPublishedOffset(output), current -> current > offset);
  }

  /**
   * Checks that each number from {@code firstNumber} on has one correct row, and returns the rows.
   */
  public static List<JsonNode> verifyOutput(Path output, long firstNumber) throws IOException {
    List<Path> checkpoints = listCheckpoints(output);
    List<JsonNode> rows = new ArrayList<>();
    for (Path checkpoint : checkpoints) {
      try (Stream<Path> files = Files.walk(checkpoint)) {
        for (Path file : files.filter(path -> path.toString().endsWith(".jsonl")).toList()) {
          for (String line : Files.readAllLines(file)) rows.add(Weir.JSON.readTree(line));
        }
      }
    }
    rows.sort(Comparator.comparingLong(row -> row.get("number").asLong()));
    assertThat(rows.stream().mapToLong(row -> row.get("number").asLong()).toArray())
        .isNotEmpty()
        .isEqualTo(LongStream.range(firstNumber, readOffset(checkpoints.getLast())).toArray());
    assertThat(rows)
        .allMatch(
            row ->
                row.get("count").asLong()
                    == row.get("number").asLong() / CountingJob.KEY_COUNT + 1);
    return rows;
  }

  private static long readOffset(Path checkpoint) throws IOException {
    return Weir.JSON.readTree(checkpoint.resolve("commit.json").toFile()).at("/offsets/0").asLong();
  }
}
