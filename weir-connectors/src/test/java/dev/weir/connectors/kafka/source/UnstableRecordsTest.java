package dev.weir.connectors.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class UnstableRecordsTest {
  @Test
  void keepsAgeOfOverlappingTransaction() {
    UnstableRecords records = new UnstableRecords();
    records.recordFetch(10, 11, 1000);
    records.recordFetch(10, 12, 2000);
    records.recordFetch(10, 12, 3000);
    assertThat(records.findOldestMillis()).hasValue(1000);
    records.recordFetch(11, 13, 4000);
    assertThat(records.findOldestMillis()).hasValue(2000);
    records.recordFetch(14, 14, 5000);
    assertThat(records.findOldestMillis()).isEmpty();
  }
}
