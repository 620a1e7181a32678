package dev.weir.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.TableChange;
import dev.weir.examples.RatingJob.Contract;
import dev.weir.examples.RatingJob.Reading;
import dev.weir.examples.RatingJob.Tariff;
import dev.weir.testkit.JobHarness;
import dev.weir.testkit.JobResult;
import dev.weir.testkit.TestInput;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RatingJobTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void ratesByLocalHourWithLatestRowsThroughFailures(long seed) {
    List<TableChange<String, Tariff>> tariffs =
        List.of(
            new TableChange<>(
                "evening",
                new Tariff(
                    "Europe/Berlin", 17, 21, new BigDecimal("0.42"), new BigDecimal("0.18"))),
            new TableChange<>("free", new Tariff("UTC", 0, 0, BigDecimal.ZERO, BigDecimal.ZERO)));
    List<TableChange<Long, Contract>> contracts =
        List.of(
            new TableChange<>(1L, new Contract("evening")),
            new TableChange<>(2L, new Contract("evening")),
            new TableChange<>(3L, new Contract("evening")),
            new TableChange<>(2L, new Contract("free")),
            TableChange.createDeletion(3L));
    Instant peakStart = Instant.parse("2027-01-04T16:00:00Z");
    List<Reading> readings =
        List.of(
            new Reading(1, peakStart.minusSeconds(1), 100),
            new Reading(2, peakStart, 300),
            new Reading(3, peakStart, 400),
            new Reading(1, peakStart, 200));

    JobResult result =
        JobHarness.forJob(new RatingJob())
            .withInput("tariffs", TestInput.fromRecords(tariffs))
            .withInput("contracts", TestInput.fromRecords(contracts))
            .withInput("input", TestInput.fromRecords(readings))
            .withFailures(seed)
            .runJob();

    assertThat(result.getRecoveryCount()).isPositive();
    assertThat(result.getRows("totals"))
        .containsExactlyInAnyOrder(
            Map.of("meter_id", 1L, "energy_wh", 300L, "charge", "0.10200"),
            Map.of("meter_id", 2L, "energy_wh", 300L, "charge", "0.000"));
    assertThat(result.getRows("unrated"))
        .containsExactly(Map.of("meter_id", 3L, "time", peakStart.toString(), "energy_wh", 400L));
  }
}
