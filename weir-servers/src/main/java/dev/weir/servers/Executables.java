package dev.weir.servers;

import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Locates server programs in the directories that {@code scripts/install-test-servers} fills. */
final class Executables {
  private static final Path SERVER_LIBRARY = Path.of("weir-servers", "target", "server-lib");
  private static final Path DEBIAN_POSTGRES_DIRECTORY = Path.of("/usr/lib/postgresql");

  private Executables() {}

  static Optional<Path> findOnPath(String name) {
    return findFirst(listPathDirectories(), name);
  }

  /** Searches PATH, the repository's and the user's tool directories, then Debian's PostgreSQL. */
  static Path findProgram(String toolName, String name) throws IOException {
    List<Path> directories = new ArrayList<>(listPathDirectories());
    Path binDirectory = Path.of(toolName, "bin");
    findRepositoryRoot().ifPresent(r -> directories.add(r.resolve(".tools").resolve(binDirectory)));
    String home = System.getenv().getOrDefault("HOME", System.getProperty("user.home"));
    directories.add(Path.of(home, ".cache", "weir", "tools").resolve(binDirectory));
    if (Files.isDirectory(DEBIAN_POSTGRES_DIRECTORY)) {
      try (Stream<Path> versions = Files.list(DEBIAN_POSTGRES_DIRECTORY)) {
        versions.sorted(Comparator.reverseOrder()).forEach(v -> directories.add(v.resolve("bin")));
      }
    }
    return findFirst(directories, name)
        .orElseThrow(
            () ->
                new FileNotFoundException(
                    "Program " + name + " was not found. Run scripts/install-test-servers."));
  }

  /**
   * Returns a command that runs {@code mainClass} on the Kafka and ZooKeeper server jars. The build
   * copies them to their own directory, which keeps them off the engine's class path.
   */
  static List<String> buildJavaCommand(List<String> jvmOptions, String mainClass, Path configFile)
      throws IOException {
    Path library = findServerLibrary();
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:-UsePerfData",
            "-Dorg.slf4j.simpleLogger.showDateTime=true"));
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", getCodeLocation() + File.pathSeparator + library.resolve("*")));
    command.addAll(List.of(mainClass, configFile.toString()));
    return command;
  }

  /** The release archive has server-lib beside lib, which holds this module's jar. */
  private static Path findServerLibrary() throws FileNotFoundException {
    Path releaseLibrary = getCodeLocation().resolve("../../server-lib").normalize();
    if (Files.isDirectory(releaseLibrary)) {
      return releaseLibrary;
    }
    return findRepositoryRoot()
        .map(root -> root.resolve(SERVER_LIBRARY))
        .orElseThrow(
            () ->
                new FileNotFoundException(
                    SERVER_LIBRARY + " was not found. Run ./mvnw -Dquick package."));
  }

  private static Optional<Path> findRepositoryRoot() {
    for (Path path = getCodeLocation(); path != null; path = path.getParent()) {
      if (Files.isDirectory(path.resolve(SERVER_LIBRARY))) {
        return Optional.of(path);
      }
    }
    return Optional.empty();
  }

  private static Path getCodeLocation() {
    try {
      return Path.of(Executables.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    } catch (URISyntaxException e) {
      throw new IllegalStateException("The location of weir-servers is not a file path", e);
    }
  }

  private static List<Path> listPathDirectories() {
    return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator, -1))
        .filter(entry -> !entry.isEmpty())
        .map(Path::of)
        .toList();
  }

  private static Optional<Path> findFirst(List<Path> directories, String name) {
    return directories.stream()
        .map(directory -> directory.resolve(name).toAbsolutePath())
        .filter(path -> Files.isRegularFile(path) && Files.isExecutable(path))
        .findFirst();
  }
}
