package dev.weir.cli.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import javax.security.auth.callback.CallbackHandler;
import javax.security.sasl.Sasl;
import javax.security.sasl.SaslClient;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule;
import org.apache.kafka.common.security.oauthbearer.internals.OAuthBearerSaslClientCallbackHandler;
import org.junit.jupiter.api.Test;

class KafkaOAuthProviderTest {
  @Test
  void givesEachCopyOfKafkaItsOwnSaslClient() throws Exception {
    Class<?> module = OAuthBearerLoginModule.class;
    Path library = Path.of(module.getProtectionDomain().getCodeSource().getLocation().toURI());
    try (JarClassLoader first = new JarClassLoader(library);
        JarClassLoader second = new JarClassLoader(library)) {
      for (ClassLoader loader : List.of(first, second, module.getClassLoader())) {
        var _ = Class.forName(module.getName(), true, loader);
        CallbackHandler handler =
            loader
                .loadClass(OAuthBearerSaslClientCallbackHandler.class.getName())
                .asSubclass(CallbackHandler.class)
                .getConstructor()
                .newInstance();
        SaslClient client =
            Sasl.createSaslClient(
                new String[] {"OAUTHBEARER"}, null, "kafka", "localhost", Map.of(), handler);
        assertThat(client.getClass().getClassLoader()).isSameAs(loader);
      }
    }
  }
}
