package dev.weir.connectors.file;

import static dev.weir.connectors.SinkFixtures.EVENTS;
import static dev.weir.connectors.SinkFixtures.EVENTS_SHARD;
import static dev.weir.connectors.SinkFixtures.FORMAT;
import static dev.weir.connectors.SinkFixtures.STREAMS;
import static dev.weir.connectors.SinkFixtures.createCommit;
import static dev.weir.connectors.SinkFixtures.createContext;
import static dev.weir.connectors.SinkFixtures.createRows;
import static dev.weir.connectors.SinkFixtures.encodeRows;
import static dev.weir.connectors.SinkFixtures.stageRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.weir.api.ConfigurationException;
import dev.weir.api.Connectors;
import dev.weir.api.JobArguments;
import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.FencedException;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.connectors.FencingContract;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectorySinkTest extends FencingContract {
  @TempDir Path directory;
  private Path output;

  @Override
  protected Sink createSink() {
    output = directory.resolve("new/output");
    return Connectors.createSink(new JobArguments(Map.of("output", output.toString())), "output");
  }

  @Override
  protected void assertVisibleRows(long lastCheckpoint) throws IOException {
    assertThat(DurableFiles.listEntries(output))
        .hasSize((int) lastCheckpoint + 2); // With _staging and _commits-v1.
    for (long checkpoint = 1; checkpoint <= lastCheckpoint; checkpoint++) {
      for (String stream : List.of("events", "totals")) {
        assertThat(readRows(checkpoint, stream, 0)).isEqualTo(formatRows(checkpoint, ROW_COUNT));
      }
    }
  }

  /** Like a read-only mount, {@code /proc/sys} is not writable even for root. */
  @Test
  void isUnreachableWithoutWriteAccess() throws IOException {
    sink.checkReachable(List.of());
    Files.delete(output.resolve("_staging"));
    Files.createSymbolicLink(output.resolve("_staging"), Path.of("/proc/sys"));

    assertThatThrownBy(() -> sink.checkReachable(List.of())).hasMessageContaining("_staging");
  }

  @Test
  void writesNothingBelowBareMountPoint() throws IOException {
    Files.delete(output.resolve("_staging"));

    assertThatThrownBy(() -> sink.checkReachable(List.of())).hasMessageContaining("Mount it");
    assertThatThrownBy(() -> sink.openSession(createContext(1)))
        .hasCauseInstanceOf(NoSuchFileException.class);
    assertThat(output).isEmptyDirectory();
  }

  @Test
  void writesShardsConcurrentlyInChunkOrder() throws Exception {
    List<Shard> shards =
        IntStream.range(0, 4).mapToObj(index -> new Shard("events", index)).toList();
    try (SinkSession session = sink.openSession(createContext(1));
        ExecutorService executor = Executors.newFixedThreadPool(shards.size())) {
      SinkTransaction transaction =
          session.beginTransaction(
              createCommit(1),
              shards.stream().collect(Collectors.toMap(shard -> shard, _ -> 5500L)));
      assertThatThrownBy(transaction::commitTransaction).hasMessageContaining("are not written");
      List<Callable<Shard>> writers =
          shards.stream()
              .<Callable<Shard>>map(
                  shard ->
                      () -> {
                        transaction.writeShard(
                            shard, encodeRows(sink, EVENTS, 1, createRows(shard.index(), 5500)));
                        return shard;
                      })
              .toList();
      for (Future<Shard> writer : executor.invokeAll(writers)) writer.get();
      transaction.commitTransaction();
    }
    for (Shard shard : shards) {
      assertThat(readRows(1, "events", shard.index())).isEqualTo(formatRows(shard.index(), 5500));
    }
    assertThat(output.resolve("checkpoint-000000000001/commit.json"))
        .content()
        .startsWith("{\"checkpoint\":1,\"offsets\":{\"0\":10},\"finished\":[]");
  }

  @Test
  void removesAbandonedStagingDirectories() throws IOException {
    SinkSession staleSession = sink.openSession(createContext(1));
    SinkTransaction staleTransaction = stageRows(sink, staleSession, 1, createRows(1, 10));
    try (SinkSession session = sink.openSession(createContext(2))) {
      assertThatThrownBy(staleTransaction::commitTransaction).isInstanceOf(FencedException.class);
      assertThat(listStagedPaths()).hasSize(1);
      stageRows(sink, session, 1, createRows(1, 10));
    }
    assertThat(listStagedPaths()).hasSize(1);
  }

  @Test
  void needsOnlyNewestCheckpoint() throws IOException {
    try (SinkSession session = sink.openSession(createContext(1))) {
      for (long checkpoint : List.of(1, 9, 10)) publishCheckpoint(session, checkpoint);
    }
    DurableFiles.deleteRecursively(output.resolve("checkpoint-000000000001"));
    Files.delete(output.resolve("checkpoint-000000000009/commit.json"));
    assertThat(sink.readLastCommit()).contains(createCommit(10));
    Files.move(
        output.resolve("checkpoint-000000000010"), output.resolve("checkpoint-000000000011"));
    assertThatThrownBy(sink::readLastCommit).hasMessageContaining("describes checkpoint 10");
    Files.delete(output.resolve("checkpoint-000000000011/commit.json"));
    assertThatThrownBy(sink::readLastCommit)
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("checkpoint-000000000011 has no commit.json");
  }

  /** A listing of several blocks can miss both an entry that is added and one that is removed. */
  @Test
  void readsLastCommitWhileConsumerMovesOlderCheckpoints() throws Exception {
    try (SinkSession session = sink.openSession(createContext(1));
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      for (int index = 0; index < 5000; index++) Files.createFile(output.resolve("_other" + index));
      publishCheckpoint(session, 1);
      Future<?> publications =
          executor.submit(
              () -> {
                for (long checkpoint = 2; checkpoint <= 100; checkpoint++) {
                  publishCheckpoint(session, checkpoint);
                  String name = OutputDirectory.formatCheckpointName(checkpoint - 1);
                  Files.move(output.resolve(name), output.resolve("_" + name));
                }
                return null;
              });
      while (!publications.isDone()) assertThat(sink.readLastCommit()).isPresent();
      publications.get();
    }
  }

  @Test
  void haltsInsteadOfRepublishingADeletedNewestCheckpoint() throws IOException {
    for (long checkpoint : List.of(1, 2)) {
      try (SinkSession session = sink.openSession(createContext(1))) {
        publishCheckpoint(session, checkpoint);
      }
      String name = OutputDirectory.formatCheckpointName(checkpoint);
      Path consumed = Files.move(output.resolve(name), output.resolve(".consumed"));

      assertThatThrownBy(() -> sink.openSession(createContext(1)))
          .isInstanceOf(JobHaltedException.class)
          .hasMessageContaining(name + " was published and then removed");

      Files.move(consumed, output.resolve(name));
      assertThat(sink.readLastCommit()).contains(createCommit(checkpoint));
    }
    assertThat(output.resolve("_commits-v1").toFile().list())
        .containsExactly("checkpoint-000000000002");
  }

  @Test
  void refusesCommitAfterRestoreUnderOpenSession() throws Exception {
    try (SinkSession session = sink.openSession(createContext(1))) {
      publishCheckpoint(session, 1);
      publishCheckpoint(session, 2);
      assertCommitFailsAfterRestore(session);
    }
    try (SinkSession session = sink.openSession(createContext(1))) {
      assertThat(session.getLastCommit()).contains(createCommit(1));
      publishCheckpoint(session, 2);
    }
    try (SinkSession session = sink.openSession(createContext(1))) {
      assertCommitFailsAfterRestore(session);
    }
    assertPublished(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"checkpoint-000000000001", "_commits-v1/checkpoint-000000000001", "_partial-copy"})
  void refusesCommitAfterRestoreThatKeepsNewestMarker(String restoredEntry) throws Exception {
    try (SinkSession session = sink.openSession(createContext(1))) {
      publishCheckpoint(session, 1);
      publishCheckpoint(session, 2);
      DurableFiles.deleteRecursively(output.resolve("checkpoint-000000000001"));
      DurableFiles.deleteRecursively(output.resolve("checkpoint-000000000002"));
      Files.createDirectory(output.resolve(restoredEntry));

      assertThatThrownBy(() -> publishCheckpoint(session, 3))
          .isExactlyInstanceOf(IOException.class)
          .hasMessageContaining("of the previous commit is missing");
    }
    assertThatThrownBy(() -> sink.openSession(createContext(1)))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("checkpoint-000000000002 was published and then removed");
  }

  /** Rewinds the output from checkpoint 2 to checkpoint 1. */
  private void assertCommitFailsAfterRestore(SinkSession session) throws IOException {
    DurableFiles.deleteRecursively(output.resolve("checkpoint-000000000002"));
    Files.move(
        output.resolve("_commits-v1/checkpoint-000000000002"),
        output.resolve("_commits-v1/checkpoint-000000000001"));
    assertThatThrownBy(() -> publishCheckpoint(session, 3))
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("of the previous commit is missing");
  }

  @Test
  void exposesACheckpointWhoseSessionFailedAfterItsCommit() throws IOException {
    try (SinkSession session = sink.openSession(createContext(1))) {
      publishCheckpoint(session, 1);
      publishCheckpoint(session, 2);
    }
    Files.move(
        output.resolve("checkpoint-000000000002"),
        output.resolve("_commits-v1/checkpoint-000000000002/content"));
    assertThat(sink.readLastCommit()).contains(createCommit(1));

    try (SinkSession session = sink.openSession(createContext(2))) {
      assertThat(session.getLastCommit()).contains(createCommit(2));
    }
    assertThat(sink.readLastCommit()).contains(createCommit(2));
  }

  /** An incremental backup keeps the content that it copied between a commit and its exposure. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void continuesAfterRestoreOfMarkerWithExposedContent(long staleCheckpoint) throws Exception {
    try (SinkSession session = sink.openSession(createContext(1))) {
      publishCheckpoint(session, 1);
      publishCheckpoint(session, 2);
    }
    String name = OutputDirectory.formatCheckpointName(staleCheckpoint);
    Path content = Files.createDirectories(output.resolve("_commits-v1/" + name + "/content"));
    Files.copy(output.resolve(name + "/commit.json"), content.resolve("commit.json"));

    try (SinkSession session = sink.openSession(createContext(2))) {
      assertThat(session.getLastCommit()).contains(createCommit(2));
      assertThat(content).doesNotExist();
      publishCheckpoint(session, 3);
    }
    assertPublished(3);
    assertThat(output.resolve("_commits-v1").toFile().list())
        .containsExactly("checkpoint-000000000003");
  }

  @Test
  void haltsIfOnlyTheMarkerHasAllFilesOfACheckpoint() throws IOException {
    try (SinkSession session = sink.openSession(createContext(1))) {
      publishCheckpoint(session, 1);
    }
    Path exposed = output.resolve("checkpoint-000000000001");
    Path content =
        Files.move(exposed, output.resolve("_commits-v1/checkpoint-000000000001/content"));
    Files.copy(
        content.resolve("commit.json"), Files.createDirectory(exposed).resolve("commit.json"));
    assertThatThrownBy(() -> sink.openSession(createContext(2)))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("incomplete restore");

    DurableFiles.deleteRecursively(exposed);
    sink.openSession(createContext(3)).close();
    assertThat(content).doesNotExist();
    assertThat(sink.readLastCommit()).contains(createCommit(1));
  }

  @Test
  void continuesFromDirectoryThatIsLaterThanTheLastMarker() throws IOException {
    try (SinkSession session = sink.openSession(createContext(1))) {
      publishCheckpoint(session, 2);
    }
    Files.move(
        output.resolve("_commits-v1/checkpoint-000000000002"),
        output.resolve("_commits-v1/checkpoint-000000000001"));
    try (SinkSession session = sink.openSession(createContext(2))) {
      publishCheckpoint(session, 3);
    }
    assertThat(sink.readLastCommit()).contains(createCommit(3));
  }

  @Test
  void refusesForeignContent() throws IOException {
    Files.writeString(output.resolve(".hidden"), "");
    sink.prepareStreams(STREAMS, 1);
    Path file = Files.writeString(output.resolve("notes.txt"), "");
    assertThatThrownBy(() -> sink.prepareStreams(STREAMS, 1))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("contains notes.txt");
    assertThatThrownBy(new DirectorySink(file)::readLastCommit)
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("is not a directory");
  }

  @Test
  void refusesStreamNameThatLeavesCheckpointDirectory() {
    OutputSchema<?> stream = new OutputSchema<>("../events", FORMAT, List.of(), false);
    assertThatThrownBy(() -> sink.prepareStreams(List.of(stream), 1))
        .isInstanceOf(ConfigurationException.class);
  }

  @Test
  void namesFullDiskAndExposesNothing() throws IOException {
    Path fullDevice = Path.of("/dev/full");
    assumeTrue(Files.isWritable(fullDevice));
    try (SinkSession session = sink.openSession(createContext(1))) {
      SinkTransaction transaction =
          session.beginTransaction(createCommit(1), Map.of(EVENTS_SHARD, 1L));
      Files.createSymbolicLink(listStagedPaths().getLast().resolve("part-0000.jsonl"), fullDevice);
      assertThatThrownBy(
              () ->
                  transaction.writeShard(
                      EVENTS_SHARD, encodeRows(sink, EVENTS, 1, createRows(1, 1))))
          .hasMessage("Cannot write to output " + output + ": No space left on device");
    }
    assertThat(sink.readLastCommit()).isEmpty();
  }

  private List<Path> listStagedPaths() throws IOException {
    try (Stream<Path> paths = Files.walk(output.resolve("_staging"))) {
      return paths.skip(1).toList();
    }
  }

  private List<String> readRows(long checkpoint, String stream, int shardIndex) throws IOException {
    return Files.readAllLines(
        output.resolve(
            "checkpoint-%012d/%s/part-%04d.jsonl".formatted(checkpoint, stream, shardIndex)));
  }

  private static List<String> formatRows(long text, int rowCount) {
    return IntStream.range(0, rowCount)
        .mapToObj(id -> "{\"id\":" + id + ",\"text\":\"" + text + "\"}")
        .toList();
  }
}
