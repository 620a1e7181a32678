package dev.weir.runtime.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.storage.UploadLimit.Outcome;
import java.io.InterruptedIOException;
import org.junit.jupiter.api.Test;

class UploadLimitTest {
  private final UploadLimit limit = new UploadLimit();

  @Test
  void admitsFewUploadsAfterTimeoutsAndMoreAfterEachFastRound() {
    assertThat(runRound(Outcome.UNKNOWN)).isEqualTo(8);
    assertThat(runRound(Outcome.FAST)).isEqualTo(8);
    assertThat(runRound(Outcome.FAST)).isEqualTo(16);
    assertThat(runRound(Outcome.TIMED_OUT)).isEqualTo(32);
    assertThat(runRound(Outcome.FAST)).isEqualTo(2);
    assertThat(runRound(Outcome.FAST)).isEqualTo(4);
    assertThat(runRound(Outcome.SLOW)).isEqualTo(8);
    assertThat(runRound(Outcome.SLOW)).isEqualTo(8);
    assertThat(runRound(Outcome.SLOW)).isEqualTo(9);
  }

  @Test
  void admitsHedgeOfHungUploadBeyondTheLimit() throws InterruptedIOException {
    for (int index = 0; index < 8; index++) limit.beginUpload(false);
    assertThat(runRound(Outcome.UNKNOWN)).isZero();

    limit.beginUpload(true);
    limit.endUpload(Outcome.FAST);
    limit.endUpload(Outcome.UNKNOWN);

    assertThat(runRound(Outcome.UNKNOWN)).isEqualTo(2);
  }

  /** Returns how many of 90 uploads begin without a wait, which an interrupted thread refuses. */
  private int runRound(Outcome outcome) {
    int uploadCount = 0;
    Thread.currentThread().interrupt();
    try {
      for (; uploadCount < 90; uploadCount++) limit.beginUpload(false);
    } catch (InterruptedIOException _) {
      // The limit is reached.
    }
    var _ = Thread.interrupted();
    for (int index = 0; index < uploadCount; index++) limit.endUpload(outcome);
    return uploadCount;
  }
}
