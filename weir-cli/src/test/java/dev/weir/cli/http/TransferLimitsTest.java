package dev.weir.cli.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.cli.http.ByteBudget.Reservation;
import io.javalin.http.HttpResponseException;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class TransferLimitsTest {
  @Test
  void refusesReservationAfterTimeout() throws InterruptedException {
    ByteBudget budget = new ByteBudget(4096, Duration.ZERO);
    Reservation oversized = budget.reserveBytes(10_000);
    assertThatThrownBy(() -> budget.reserveBytes(1))
        .isInstanceOfSatisfying(
            HttpResponseException.class, failure -> assertThat(failure.getStatus()).isEqualTo(429));

    oversized.releaseBytes();
    budget.reserveBytes(2048);
    budget.reserveBytes(2048);
    assertThatThrownBy(() -> budget.reserveBytes(1))
        .isInstanceOfSatisfying(
            HttpResponseException.class, failure -> assertThat(failure.getStatus()).isEqualTo(429));
  }

  @Test
  void endsTransferBelowMinimumRate() throws IOException {
    TransferDeadline deadline = new TransferDeadline(0);
    deadline.checkProgress(0, Duration.ofSeconds(30).toNanos());
    deadline.checkProgress(640 << 10, Duration.ofSeconds(40).toNanos());
    assertThatThrownBy(() -> deadline.checkProgress(640 << 10, Duration.ofSeconds(41).toNanos()))
        .isInstanceOf(IOException.class);
  }
}
