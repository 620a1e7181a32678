package dev.weir.state.table;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableCacheTest {
  @ParameterizedTest
  @CsvSource({"1024, 128", "64, 32"})
  void scalesLimitDownToMinimum(long fullKibibytes, long expectedKibibytes) {
    TableCache cache = new TableCache(fullKibibytes << 10);

    cache.scaleLimit(0.125);

    assertThat(cache.getMaxReadAheadIndexBytes())
        .isEqualTo(new TableCache(expectedKibibytes << 10).getMaxReadAheadIndexBytes());
  }
}
