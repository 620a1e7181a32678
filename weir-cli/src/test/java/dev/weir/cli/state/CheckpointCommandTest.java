package dev.weir.cli.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.runtime.concurrent.OutageException;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class CheckpointCommandTest {
  @Test
  void readsLaterCheckpointUnlessTheStoreHasAnOutage() throws IOException {
    IOException failure = new IOException("The read failed");

    assertThat(readAfterFailure(failure)).isEqualTo(3);
    assertThatThrownBy(() -> readAfterFailure(new OutageException(failure)))
        .isInstanceOf(OutageException.class);
  }

  private static int readAfterFailure(IOException failure) throws IOException {
    return CheckpointCommand.<Integer, Integer>readLatest(
        new AtomicInteger()::incrementAndGet,
        checkpoint ->
            () -> {
              if (checkpoint == 1) throw failure;
              return checkpoint;
            });
  }
}
