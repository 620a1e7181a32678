package dev.weir.cli.job;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import javax.security.auth.callback.CallbackHandler;
import javax.security.sasl.Sasl;
import javax.security.sasl.SaslClient;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule;
import org.apache.kafka.common.security.oauthbearer.internals.OAuthBearerSaslClientCallbackHandler;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KafkaOAuthProviderTest {
  private static final Class<?> MODULE = OAuthBearerLoginModule.class;

  @ParameterizedTest
  @ValueSource(strings = {"org", "own"})
  void givesEachCopyOfKafkaItsOwnSaslClient(String rootPackage, @TempDir Path directory)
      throws Exception {
    Path library = directory.resolve("kafka.jar");
    relocateLibrary(
        Path.of(MODULE.getProtectionDomain().getCodeSource().getLocation().toURI()),
        library,
        rootPackage);
    try (JarClassLoader first = new JarClassLoader(library);
        JarClassLoader second = new JarClassLoader(library)) {
      for (ClassLoader loader : List.of(first, second)) assertOwnSaslClient(loader, rootPackage);
      assertOwnSaslClient(MODULE.getClassLoader(), "org");
    }
  }

  private static void assertOwnSaslClient(ClassLoader loader, String rootPackage) throws Exception {
    var _ = Class.forName(relocateNames(MODULE.getName(), rootPackage), true, loader);
    CallbackHandler handler =
        loader
            .loadClass(
                relocateNames(OAuthBearerSaslClientCallbackHandler.class.getName(), rootPackage))
            .asSubclass(CallbackHandler.class)
            .getConstructor()
            .newInstance();
    SaslClient client =
        Sasl.createSaslClient(
            new String[] {"OAUTHBEARER"}, null, "kafka", "localhost", Map.of(), handler);
    assertThat(client.getClass().getClassLoader()).isSameAs(loader);
  }

  private static void relocateLibrary(Path source, Path target, String rootPackage)
      throws IOException {
    try (ZipInputStream input = new ZipInputStream(Files.newInputStream(source));
        ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(target))) {
      for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
        output.putNextEntry(new ZipEntry(relocateNames(entry.getName(), rootPackage)));
        String content = new String(input.readAllBytes(), ISO_8859_1);
        output.write(relocateNames(content, rootPackage).getBytes(ISO_8859_1));
      }
    }
  }

  /** {@code rootPackage} has three letters, so that class files stay valid. */
  private static String relocateNames(String text, String rootPackage) {
    return text.replaceAll("org(?=[./]apache[./]kafka)", rootPackage);
  }
}
