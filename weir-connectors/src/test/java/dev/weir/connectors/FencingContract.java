package dev.weir.connectors;

import static dev.weir.connectors.SinkFixtures.STREAMS;
import static dev.weir.connectors.SinkFixtures.createCommit;
import static dev.weir.connectors.SinkFixtures.createContext;
import static dev.weir.connectors.SinkFixtures.createRows;
import static dev.weir.connectors.SinkFixtures.stageRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.FencedException;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.connectors.SinkFixtures.Context;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The promises of {@link Sink#openSession}, for sinks that need only a location. */
public abstract class FencingContract {
  protected static final int ROW_COUNT = 3;

  protected Sink sink;

  /** Returns a sink on an empty output. */
  protected abstract Sink createSink() throws IOException;

  /** Checks that exactly the rows of checkpoints 1 to {@code lastCheckpoint} are visible. */
  protected abstract void assertVisibleRows(long lastCheckpoint) throws Exception;

  @BeforeEach
  void prepareSink() throws IOException {
    sink = createSink();
    assertThat(sink.readLastCommit()).isEmpty();
    assertThat(sink.prepareStreams(STREAMS, 2)).containsOnlyKeys("events", "totals");
  }

  @Test
  void exposesNothingBeforeCommit() throws Exception {
    try (SinkSession session = sink.openSession(createContext(1))) {
      publishCheckpoint(session, 1);
      SinkTransaction transaction = stageRows(sink, session, 2, createRows(2, ROW_COUNT));
      assertPublished(1);
      transaction.commitTransaction();
      assertPublished(2);
      stageRows(sink, session, 3, createRows(3, ROW_COUNT));
    }
    try (SinkSession session = sink.openSession(createContext(1))) {
      assertThat(session.getLastCommit()).contains(createCommit(2));
      assertPublished(2);
      session.beginTransaction(createCommit(7), Map.of()).commitTransaction();
    }
    assertThat(sink.readLastCommit()).contains(createCommit(7));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void fencesSessionThatPausedBeforeCommit(long newEpoch) throws Exception {
    try (SinkSession staleSession = sink.openSession(createContext(1))) {
      SinkTransaction staleTransaction = stageRows(sink, staleSession, 1, createRows(9, 50));
      try (SinkSession session = sink.openSession(createContext(newEpoch))) {
        assertThat(session.getLastCommit()).isEmpty();
        assertThatThrownBy(staleTransaction::commitTransaction).isInstanceOf(IOException.class);
        staleSession.close();
        publishCheckpoint(session, 1);
      }
    }
    assertPublished(1);
  }

  @Test
  void fencesSessionThatPausedBetweenTransactions() throws Exception {
    try (SinkSession staleSession = sink.openSession(createContext(1))) {
      publishCheckpoint(staleSession, 1);
      sink.openSession(createContext(2)).close();
      assertThatThrownBy(() -> publishCheckpoint(staleSession, 2)).isInstanceOf(IOException.class);
    }
    assertPublished(1);
  }

  @Test
  void refusesStaleEpochWithoutDisturbingCurrentSession() throws Exception {
    try (SinkSession session = sink.openSession(createContext(5))) {
      SinkTransaction transaction = stageRows(sink, session, 1, createRows(1, ROW_COUNT));
      assertThatThrownBy(() -> sink.openSession(createContext(4)))
          .isInstanceOf(FencedException.class);
      assertThatThrownBy(() -> sink.openSession(new Context("job", 5, false, STREAMS)))
          .isInstanceOf(FencedException.class);
      transaction.commitTransaction();
    }
    assertThatThrownBy(() -> sink.openSession(createContext(4)))
        .isInstanceOf(FencedException.class);
    assertPublished(1);
  }

  @Test
  void replacesAbandonedSessionOfAnotherJob() throws Exception {
    sink.openSession(new Context("abandoned job", 9, true, STREAMS)).close();
    try (SinkSession session = sink.openSession(createContext(1))) {
      publishCheckpoint(session, 1);
    }
    assertPublished(1);
  }

  /** Each session opens while its predecessor publishes, so commits of unknown outcome occur. */
  @Test
  void settlesCommitsThatRaceWithOpening() throws Exception {
    Random random = new Random(1);
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      SinkSession session = sink.openSession(createContext(1));
      publishCheckpoint(session, 1);
      session.close();
      session = sink.openSession(createContext(2));
      for (int epoch = 3; epoch < 30; epoch++) {
        SinkSession staleSession = session;
        Future<?> publisher = executor.submit(() -> publishUntilFenced(staleSession));
        Thread.sleep(Duration.ofNanos(random.nextInt(20_000_000)));
        session = sink.openSession(createContext(epoch));
        publisher.get();
        assertPublished(session.getLastCommit().orElseThrow().checkpoint());
      }
      session.close();
    }
  }

  protected void publishCheckpoint(SinkSession session, long checkpoint) throws IOException {
    stageRows(sink, session, checkpoint, createRows(checkpoint, ROW_COUNT)).commitTransaction();
  }

  protected void assertPublished(long lastCheckpoint) throws Exception {
    assertThat(sink.readLastCommit()).contains(createCommit(lastCheckpoint));
    assertVisibleRows(lastCheckpoint);
  }

  private void publishUntilFenced(SinkSession session) {
    long lastCheckpoint = session.getLastCommit().map(CommitRecord::checkpoint).orElse(0L);
    try (session) {
      assertThatThrownBy(
              () -> {
                for (long checkpoint = lastCheckpoint + 1; ; checkpoint++) {
                  publishCheckpoint(session, checkpoint);
                }
              })
          .isInstanceOf(IOException.class);
    }
  }
}
