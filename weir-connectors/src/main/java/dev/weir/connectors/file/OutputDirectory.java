package dev.weir.connectors.file;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.CommitRecord;
import dev.weir.connectors.json.CommitRecordJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The layout of the directory sink's output. */
record OutputDirectory(Path path) {
  static final String COMMIT_FILE_NAME = "commit.json";

  private static final Pattern CHECKPOINT_NAME = Pattern.compile("checkpoint-\\d{12}");
  private static final Pattern IGNORED_NAME = Pattern.compile("(?s)[._].*|lost\\+found");

  static String formatCheckpointName(long checkpoint) {
    return String.format(Locale.ROOT, "checkpoint-%012d", checkpoint);
  }

  Path getStagingRoot() {
    return path.resolve("_staging");
  }

  CommitMarkers getMarkers() {
    return new CommitMarkers(path.resolve("_commits-v1"), path);
  }

  /** Lists the directory and reads one file, whichever older checkpoints exist. */
  Optional<CommitRecord> readLastCommit() throws IOException {
    Optional<String> lastName = findLastCheckpointName();
    while (lastName.isPresent()) {
      try {
        return Optional.of(readCommit(lastName.get()));
      } catch (NoSuchFileException exception) {
        // A consumer may have deleted it after a later checkpoint appeared.
        Optional<String> previousName = lastName;
        lastName = findLastCheckpointName();
        if (lastName.equals(previousName)) {
          throw new JobHaltedException(
              "Output %s has no %s. Restore it: the newest checkpoint directory must stay complete."
                  .formatted(path.resolve(previousName.get()), COMMIT_FILE_NAME),
              exception);
        }
      }
    }
    return Optional.empty();
  }

  void checkNoForeignEntries() throws IOException {
    Optional<String> foreignName =
        reduceNames(
            names ->
                names
                    .filter(
                        name ->
                            !CHECKPOINT_NAME.matcher(name).matches()
                                && !IGNORED_NAME.matcher(name).matches())
                    .findFirst());
    if (foreignName.isEmpty()) return;
    throw new JobHaltedException(
        "Output directory %s contains %s, which is not a checkpoint. Remove it, prefix its name with _, or choose an empty directory."
            .formatted(path, foreignName.get()));
  }

  private CommitRecord readCommit(String checkpointName) throws IOException {
    Path commitFile = path.resolve(checkpointName).resolve(COMMIT_FILE_NAME);
    CommitRecord commit = CommitRecordJson.decodeCommit(Files.readAllBytes(commitFile));
    if (formatCheckpointName(commit.checkpoint()).equals(checkpointName)) return commit;
    throw new JobHaltedException(
        "%s describes checkpoint %d. Restore the directory's original name."
            .formatted(commitFile, commit.checkpoint()));
  }

  /**
   * A listing during a commit can miss both the new checkpoint and the previous one, which a
   * consumer may then remove. One that lacks the marked checkpoint is therefore repeated if the
   * marker has changed.
   */
  private Optional<String> findLastCheckpointName() throws IOException {
    while (true) {
      CommitMarkers.LastCommit marked = getMarkers().readLastCommit();
      Optional<String> lastName =
          reduceNames(
              names ->
                  names.filter(CHECKPOINT_NAME.asMatchPredicate()).max(Comparator.naturalOrder()));
      if (marked.name().compareTo(lastName.orElse("")) <= 0) return lastName;
      if (!marked.equals(getMarkers().readLastCommit())) continue;
      if (!marked.isExposed()) return lastName;
      throw new JobHaltedException(
          "The output %s is behind the state: %s was published and then removed. Restore that directory, or at least its %s: the newest checkpoint directory must stay."
              .formatted(path, marked.name(), COMMIT_FILE_NAME));
    }
  }

  /** An old job has millions of entries, so they are never held together. */
  private Optional<String> reduceNames(Function<Stream<String>, Optional<String>> reduction)
      throws IOException {
    if (Files.exists(path) && !Files.isDirectory(path)) {
      throw new JobHaltedException(
          "Output %s is not a directory. Choose a new or empty directory.".formatted(path));
    }
    try {
      return DurableFiles.reduceEntries(
          path,
          entries -> reduction.apply(entries.map(entry -> String.valueOf(entry.getFileName()))));
    } catch (IOException exception) {
      throw new IOException(
          "Cannot list output %s: %s".formatted(path, FileErrors.describeCause(exception)),
          exception);
    }
  }
}
