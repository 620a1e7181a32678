package dev.weir.iceberg;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No test sends a request. */
class CatalogCredentialsTest {
  private static final String PLAIN_URL = "http://catalog.invalid";

  @ParameterizedTest
  @ValueSource(
      strings = {"token", "credential", "header.Authorization", "rest.auth.basic.password"})
  void refusesCredentialForPlainHttpOffLoopback(String name) {
    assertThatThrownBy(() -> new CatalogCredentials(Map.of("uri", PLAIN_URL, name, "secret")))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("WEIR_ALLOW_HTTP_CREDENTIALS");
    var _ = new CatalogCredentials(Map.of("uri", "https://catalog.invalid", name, "secret"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "https://weir:sec ret@localhost/token",
        "weir:sec ret@localhost",
        "ftp://localhost"
      })
  void refusesUnsafeTokenUrlWithoutRepeatingIt(String url, @TempDir Path directory)
      throws IOException {
    Path config =
        Files.writeString(directory.resolve("config"), "credential=a:b\noauth2-server-uri=" + url);
    IcebergLocation location =
        IcebergLocation.parseLocation(
            "iceberg://lake?catalog=http://127.0.0.1:1&config=" + config, Path::of);
    assertThatThrownBy(() -> new IcebergCatalog(location))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("oauth2-server-uri")
        .hasMessageNotContaining("sec ret");
  }

  @Test
  void refusesStorageCredentialsThatArriveUnencrypted() {
    CatalogCredentials credentials =
        new CatalogCredentials(Map.of("uri", PLAIN_URL, "s3.secret-access-key", "own"));
    try (WarehouseFileIo io = new WarehouseFileIo()) {
      io.initialize(Map.of("s3.secret-access-key", "own"));
      credentials.checkVendedCredentials(io);
      io.initialize(Map.of("s3.secret-access-key", "vended"));
      assertThatThrownBy(() -> credentials.checkVendedCredentials(io))
          .isInstanceOf(ConfigurationException.class);
    }
  }
}
