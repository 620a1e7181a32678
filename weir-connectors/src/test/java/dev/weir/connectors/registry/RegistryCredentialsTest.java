package dev.weir.connectors.registry;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Creating a client sends no request. */
class RegistryCredentialsTest {
  @ParameterizedTest
  @ValueSource(strings = {"basic.auth.user.info", "schema.registry.bearer.auth.token"})
  void refusesCredentialsForPlainHttpOffLoopback(String property) {
    Map<String, Object> properties = Map.of(property, "weir:secret");
    for (String url : List.of("http://registry.invalid", "http://localhost.invalid:8081/path")) {
      assertThatThrownBy(() -> new RegistryClient(URI.create(url), properties))
          .isInstanceOf(ConfigurationException.class)
          .hasMessageContaining("WEIR_ALLOW_HTTP_CREDENTIALS")
          .hasMessageNotContaining("secret");
      assertThatCode(() -> new RegistryClient(URI.create(url), Map.of()).close())
          .doesNotThrowAnyException();
    }
    for (String url : List.of("https://registry.invalid", "http://[::1]:8081", "http://localhost/"))
      assertThatCode(() -> new RegistryClient(URI.create(url), properties).close())
          .doesNotThrowAnyException();
  }
}
