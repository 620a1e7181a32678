package dev.weir.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IcebergLocationTest {
  private static IcebergLocation parseLocation(String text) {
    return IcebergLocation.parseLocation(text, Path.of("/jobs")::resolve);
  }

  @Test
  void parsesOptionsAndDefaults() {
    assertThat(
            parseLocation(
                "iceberg://a.b?catalog=postgresql://u@localhost/d&warehouse=lake&partition=s.t,x.y"))
        .isEqualTo(
            new IcebergLocation(
                "a.b",
                "postgresql://u@localhost/d",
                "weir",
                "file:///jobs/lake",
                Map.of("s", "t", "x", "y"),
                Duration.ofMinutes(1),
                4,
                null));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "iceberg://lake",
        "iceberg://../x?catalog=https://localhost",
        "iceberg://lake?catalog=https://user:secret@localhost",
        "iceberg://lake?catalog=https://localhost&token=secret",
        "iceberg://lake?catalog=postgresql://user:secret@localhost/d&warehouse=w",
        "iceberg://lake?catalog=postgresql://user@localhost/d",
        "iceberg://lake?catalog=postgresql://user@localhost/d&warehouse=s3://key:secret@bucket",
        "iceberg://lake?catalog=https://localhost&shards=0",
        "iceberg://lake?catalog=https://localhost&commit_interval=2h",
        "iceberg://lake?catalog=https://localhost&partition=usage"
      })
  void refusesInvalidLocationWithoutRepeatingIt(String location) {
    assertThatThrownBy(() -> parseLocation(location))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageNotContaining("secret");
  }
}
