package dev.weir.runtime.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MinioLayoutTest {
  static final String DEPLOYMENT_ID = "91eb301a-d2e6-43ea-b0af-b3c5540caf19";

  /** The servers are those on which release 2025-01-20 stored the shards, in shard order. */
  @ParameterizedTest
  @CsvSource({
    "a, 0 1 2 3",
    "probe, 5 6 7 4",
    "weir/jobs/meter/data/000000000007-e2-bundle-5, 5 6 7 4",
    "weir/jobs/meter/data/000000000007-e2-bundle-5-try2, 7 4 5 6",
    "12345678, 1 2 3 0",
    "manifest, 6 7 4 5",
    "table-1, 1 2 3 0",
    "table-2, 7 4 5 6",
  })
  void findsTheServersThatMinioUses(String key, String expectedServers) {
    assertThat(new MinioLayout(DEPLOYMENT_ID + ":3+1", 8).findServers("weir", key))
        .isEqualTo(Stream.of(expectedServers.split(" ")).map(Integer::valueOf).toList());
  }

  @ParameterizedTest
  @CsvSource({
    "'', 8, must have the form",
    ":3, 8, must have the form",
    ":0+1, 8, must have the form",
    "0:3+1, 8, must have the form",
    ":3+1, 6, 'has sets of 4 servers, but WEIR_S3_ENDPOINTS lists 6'",
    ":1+1, 0, 'has sets of 2 servers, but WEIR_S3_ENDPOINTS lists 0'"
  })
  void refusesLayoutThatIsMalformedOrDoesNotMatchTheEndpoints(
      String suffix, int serverCount, String expectedMessage) {
    assertThatThrownBy(() -> new MinioLayout(DEPLOYMENT_ID + suffix, serverCount))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll("WEIR_S3_MINIO_LAYOUT", expectedMessage);
  }
}
