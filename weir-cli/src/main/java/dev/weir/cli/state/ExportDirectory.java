package dev.weir.cli.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.cli.console.CommandException;
import dev.weir.cli.console.ExitCode;
import dev.weir.cli.http.ApiJson;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.OperatorSnapshot;
import dev.weir.runtime.storage.DurableFiles;
import dev.weir.state.StateHandle;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The files of an export.
 *
 * <p>Invariant: each file appears in one rename. {@code _manifest} precedes the parts, which all
 * belong to it, and {@code export.json} follows the last of them.
 */
record ExportDirectory(Path path) {
  private static final String TEMPORARY_PREFIX = ".tmp-";

  /** The content of {@code export.json}. */
  record Summary(int formatVersion, String jobId, long checkpoint, Map<String, Long> offsets) {
    static final int VERSION = 1;

    static Summary describeManifest(CheckpointManifest manifest) {
      return new Summary(
          VERSION,
          manifest.jobId(),
          manifest.checkpoint(),
          manifest.createCommitRecord(/* epoch= */ 0).offsets());
    }
  }

  /** The file of one task's snapshot. */
  record Part(String functionName, StateHandle handle, Path file) {}

  @FunctionalInterface
  interface ContentWriter {
    void writeContent(OutputStream output) throws IOException;
  }

  private Path getManifestFile() {
    return path.resolve("_manifest");
  }

  private Path getSummaryFile() {
    return path.resolve("export.json");
  }

  private Path getSavepointFile() {
    return path.resolve("_savepoint");
  }

  private Path getOwnerFile() {
    return path.resolve("_owner");
  }

  List<Part> listParts(CheckpointManifest manifest) {
    List<Part> parts = new ArrayList<>();
    for (OperatorSnapshot operator : manifest.operators()) {
      for (StateHandle handle : operator.handles()) {
        String name = String.format(Locale.ROOT, "part-%04d.jsonl.gz", handle.keyGroups().start());
        parts.add(new Part(operator.name(), handle, path.resolve(operator.name()).resolve(name)));
      }
    }
    return parts;
  }

  /** Creates the directory, and refuses one with other files than those of an export. */
  void createDirectory() throws IOException {
    DurableFiles.createDirectories(path);
    try (Stream<Path> entries = Files.list(path)) {
      boolean hasEntries =
          entries.anyMatch(
              entry ->
                  !entry.equals(getSavepointFile())
                      && !entry.equals(getOwnerFile())
                      && !String.valueOf(entry.getFileName()).startsWith(TEMPORARY_PREFIX));
      if (hasEntries && !hasManifest()) throw createRefusal("is not empty");
    }
  }

  boolean hasManifest() {
    return Files.exists(getManifestFile());
  }

  /** Begins the export of {@code manifest}, or checks that the directory has begun that one. */
  void storeManifest(CheckpointManifest manifest) throws IOException {
    if (!hasManifest())
      writeFile(
          getManifestFile(),
          output -> output.write(CheckpointManifest.FORMAT.encodeDocument(manifest)));
    CheckpointManifest stored = readManifest();
    if (!stored.jobId().equals(manifest.jobId())
        || stored.checkpoint() != manifest.checkpoint()
        || !stored.operators().equals(manifest.operators()))
      throw createRefusal("holds the export of another job or checkpoint");
  }

  /** Returns whether all parts exist, and then writes the summary. */
  boolean tryCompleteExport(CheckpointManifest manifest) throws IOException {
    if (!listParts(manifest).stream().allMatch(part -> Files.exists(part.file()))) return false;
    byte[] json = (ApiJson.formatJson(Summary.describeManifest(manifest)) + "\n").getBytes(UTF_8);
    writeFile(getSummaryFile(), output -> output.write(json));
    return true;
  }

  boolean isComplete() {
    return Files.exists(getSummaryFile());
  }

  CheckpointManifest readCompleteManifest() throws IOException {
    if (!isComplete())
      throw new CommandException(
          ExitCode.REFUSED,
          "%s is no complete export, because it lacks export.json".formatted(path));
    int version =
        ApiJson.parseStrictly(Files.readAllBytes(getSummaryFile()), Summary.class).formatVersion();
    if (version != Summary.VERSION)
      throw new CommandException(
          ExitCode.REFUSED,
          "%s has format_version=%d; expected %d"
              .formatted(getSummaryFile(), version, Summary.VERSION));
    return readManifest();
  }

  /** Refuses a file with rows that an import would not read. */
  void checkNoAddedParts(CheckpointManifest manifest) throws IOException {
    Set<Path> parts = listParts(manifest).stream().map(Part::file).collect(Collectors.toSet());
    try (Stream<Path> files = Files.walk(path, 2, FileVisitOption.FOLLOW_LINKS)) {
      for (Path file : files.toList()) {
        if (String.valueOf(file.getFileName()).matches("[^._].*\\.jsonl(\\.gz)?")
            && !parts.contains(file))
          throw new CommandException(
              ExitCode.REFUSED,
              "%s is no part of the export, so its rows would not be imported. Put them into one of the function's part-NNNN.jsonl.gz files, and remove it."
                  .formatted(file));
      }
    }
  }

  private CheckpointManifest readManifest() throws IOException {
    return CheckpointManifest.FORMAT.decodeDocument(
        getManifestFile().toString(), Files.readAllBytes(getManifestFile()));
  }

  /** Returns the savepoint that was taken for this export, and is released after it. */
  OptionalLong findOwnSavepoint() throws IOException {
    return Files.exists(getSavepointFile())
        ? OptionalLong.of(Long.parseLong(Files.readString(getSavepointFile())))
        : OptionalLong.empty();
  }

  void recordOwnSavepoint(long savepoint) throws IOException {
    writeFile(getSavepointFile(), output -> output.write(Long.toString(savepoint).getBytes(UTF_8)));
  }

  /** Returns the id under which this export owns its savepoint. The first call stores it. */
  String getOrCreateOwnerId() throws IOException {
    if (!Files.exists(getOwnerFile()))
      writeFile(
          getOwnerFile(), output -> output.write(UUID.randomUUID().toString().getBytes(UTF_8)));
    return UUID.fromString(Files.readString(getOwnerFile())).toString();
  }

  void forgetOwnSavepoint() throws IOException {
    Files.delete(getOwnerFile());
    Files.delete(getSavepointFile());
  }

  /** Only one process writes a part, so it first deletes what a killed one has left. */
  static void writePart(Part part, ContentWriter writer) throws IOException {
    Path directory = DurableFiles.getParent(part.file());
    DurableFiles.createDirectories(directory);
    try (var leftovers =
        Files.newDirectoryStream(directory, TEMPORARY_PREFIX + part.file().getFileName() + "*")) {
      for (Path leftover : leftovers) Files.deleteIfExists(leftover);
    }
    writeFile(part.file(), writer);
  }

  private static void writeFile(Path file, ContentWriter writer) throws IOException {
    Path temporaryFile =
        file.resolveSibling(TEMPORARY_PREFIX + file.getFileName() + "-" + UUID.randomUUID());
    try {
      try (OutputStream output = Files.newOutputStream(temporaryFile)) {
        writer.writeContent(output);
      }
      DurableFiles.syncPath(temporaryFile);
      DurableFiles.renameDurably(temporaryFile, file);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  CommandException createRefusal(String cause) {
    return new CommandException(
        ExitCode.REFUSED, "--output=%s %s. Choose an empty directory.".formatted(path, cause));
  }
}
