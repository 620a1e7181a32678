package dev.weir.runtime.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.weir.api.ConfigurationException;
import dev.weir.runtime.JavaProcesses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens a store in a child process, because the SDK reads the process's environment. One mock
 * serves S3, STS and container credentials. The latter always work, so they reveal a fallback.
 */
@Timeout(120)
class AwsEnvironmentTest {
  private static final String OPENED = "opened";
  private static final String ROLE = "arn:aws:iam::123456789012:role/weir";
  private static final String EXPIRATION = "2999-01-01T00:00:00Z";

  private final Map<String, String> environment = new HashMap<>();
  private final Set<String> usedAccessKeys = ConcurrentHashMap.newKeySet();
  private final Set<String> usedHosts = ConcurrentHashMap.newKeySet();
  @TempDir private Path homeDirectory;
  private HttpServer server;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/weir", this::handleListing);
    server.createContext("/", AwsEnvironmentTest::handleRoleRequest);
    server.createContext(
        "/container",
        exchange ->
            sendResponse(
                exchange,
                200,
                """
                {"AccessKeyId": "container", "SecretAccessKey": "s", "Token": "t", "Expiration": "%s"}
                """
                    .formatted(EXPIRATION)));
    server.start();
    String url = "http://127.0.0.1:" + server.getAddress().getPort();
    environment.putAll(
        Map.of(
            "HOME",
            homeDirectory.toString(),
            "AWS_EC2_METADATA_DISABLED",
            "true",
            "AWS_REGION",
            "us-east-1",
            "AWS_ENDPOINT_URL",
            url,
            "AWS_ENDPOINT_URL_STS",
            url,
            "AWS_CONTAINER_CREDENTIALS_FULL_URI",
            url + "/container"));
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void usesWebIdentity() throws Exception {
    configureWebIdentity("valid-token");
    assertOpensWithKey("web-identity");
  }

  @Test
  void refusesWebIdentityThatStsRejects() throws Exception {
    configureWebIdentity("hunter2");
    assertOpenFails("AWS_WEB_IDENTITY_TOKEN_FILE", "token has expired");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "AWS_ACCESS_KEY_ID",
        "AWS_SECRET_ACCESS_KEY",
        "AWS_WEB_IDENTITY_TOKEN_FILE",
        "AWS_ROLE_ARN",
        "AWS_PROFILE",
        "AWS_SHARED_CREDENTIALS_FILE"
      })
  void refusesIncompleteIdentity(String variable) throws Exception {
    environment.put(variable, "absent");
    assertOpenFails(variable);
  }

  @Test
  void refusesDefaultProfileThatFails() throws Exception {
    writeDefaultProfile("role_arn = " + ROLE, "source_profile = absent");
    assertOpenFails("profile default");
  }

  @Test
  void usesDefaultProfile() throws Exception {
    writeDefaultProfile("aws_access_key_id = profile", "aws_secret_access_key = s");
    assertOpensWithKey("profile");
  }

  @Test
  void ignoresDefaultProfileWithoutIdentity() throws Exception {
    writeDefaultProfile("region = us-east-1");
    assertOpensWithKey("container");
  }

  @ParameterizedTest
  @ValueSource(strings = {"WEIR_S3_ENDPOINTS", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_STS"})
  void acceptsRemoteHttpEndpointOnlyByChoice(String variable) throws Exception {
    configureWebIdentity("valid-token");
    environment.put(variable, getNonLoopbackUrl());
    assertOpenFails("WEIR_S3_ALLOW_HTTP=true");
    environment.put("WEIR_S3_ALLOW_HTTP", "true");
    assertOpensWithKey("web-identity");
  }

  @Test
  void refusesRemoteHttpEndpointOfProfile() throws Exception {
    environment.remove("AWS_ENDPOINT_URL");
    writeDefaultProfile("endpoint_url = " + getNonLoopbackUrl());
    assertOpenFails("WEIR_S3_ALLOW_HTTP=true");
  }

  @ParameterizedTest
  @ValueSource(strings = {"variable", "profile", "services"})
  void acceptsRemoteHttpStsOfRoleProfileOnlyByChoice(String setting) throws Exception {
    Path tokenFile = Files.writeString(homeDirectory.resolve("token"), "valid-token");
    environment.put("WEIR_S3_ENDPOINTS", environment.remove("AWS_ENDPOINT_URL"));
    environment.remove("AWS_ENDPOINT_URL_STS");
    if (setting.equals("variable")) environment.put("AWS_ENDPOINT_URL_STS", getNonLoopbackUrl());
    String endpoint = "endpoint_url = " + getNonLoopbackUrl();
    writeDefaultProfile(
        "role_arn = " + ROLE,
        "web_identity_token_file = " + tokenFile,
        switch (setting) {
          case "profile" -> endpoint;
          case "services" -> "services = custom\n[services custom]\nsts =\n  " + endpoint;
          default -> "";
        });
    assertOpenFails("WEIR_S3_ALLOW_HTTP=true");
    environment.put("WEIR_S3_ALLOW_HTTP", "true");
    assertOpensWithKey("web-identity");
  }

  @Test
  void addressesBucketByHostNameAtEndpointOfProfile() throws Exception {
    environment.remove("AWS_ENDPOINT_URL");
    environment.put("WEIR_S3_ALLOW_HTTP", "true");
    writeDefaultProfile("endpoint_url = " + getNonLoopbackUrl());
    server.removeContext("/");
    server.createContext("/", this::handleListing);
    assertOpensWithKey("container");
    assertThat(usedHosts).containsExactly("weir.store.test:" + server.getAddress().getPort());
  }

  @Test
  void usesProxyUnlessTheHostIsExempt() throws Exception {
    environment.put("http_proxy", environment.put("AWS_ENDPOINT_URL", "http://unresolved.test"));
    environment.put("WEIR_S3_ALLOW_HTTP", "true");
    environment.put("no_proxy", "unresolved.test");
    assertOpenFails("Cannot list", "unresolved.test");
    environment.remove("no_proxy");
    assertOpensWithKey("container");
    assertThat(usedHosts).containsExactly("unresolved.test");
  }

  @Test
  void verifiesCertificateAndHostNameWithTheTrustStoreOfTheJvm() throws Exception {
    Path keyStoreFile = homeDirectory.resolve("keys.p12");
    HttpsServer tlsServer = startTlsServer(keyStoreFile);
    try {
      int port = tlsServer.getAddress().getPort();
      environment.put("AWS_ENDPOINT_URL", "https://store.test:" + port);
      assertOpenFails("Cannot list");
      environment.put(
          "JAVA_TOOL_OPTIONS",
          "-Djavax.net.ssl.trustStorePassword=password -Djavax.net.ssl.trustStore=" + keyStoreFile);
      environment.put("AWS_ENDPOINT_URL", "https://weir.store.test:" + port);
      assertOpenFails("doesn't match");
      environment.put("AWS_ENDPOINT_URL", "https://store.test:" + port);
      assertOpensWithKey("container");
    } finally {
      tlsServer.stop(0);
    }
  }

  private HttpsServer startTlsServer(Path keyStoreFile) throws Exception {
    ProcessBuilder keytool =
        new ProcessBuilder(
            "keytool -genkeypair -keyalg EC -dname CN=store.test -ext san=dns:store.test -storepass password -keystore"
                .split(" "));
    keytool.command().set(0, Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    keytool.command().add(keyStoreFile.toString());
    assertThat(keytool.start().waitFor()).isZero();
    char[] password = "password".toCharArray();
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(KeyStore.getInstance(keyStoreFile.toFile(), password), password);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), null, null);
    HttpsServer tlsServer =
        HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    tlsServer.setHttpsConfigurator(new HttpsConfigurator(context));
    tlsServer.createContext("/weir", this::handleListing);
    tlsServer.start();
    return tlsServer;
  }

  /** The name looks remote; the child resolves it to the mock. */
  private String getNonLoopbackUrl() {
    return "http://store.test:" + server.getAddress().getPort();
  }

  private void configureWebIdentity(String token) throws IOException {
    Path tokenFile = Files.writeString(homeDirectory.resolve("token"), token);
    environment.put("AWS_WEB_IDENTITY_TOKEN_FILE", tokenFile.toString());
    environment.put("AWS_ROLE_ARN", ROLE);
  }

  private void writeDefaultProfile(String... properties) throws IOException {
    Path file = Files.createDirectory(homeDirectory.resolve(".aws")).resolve("config");
    Files.writeString(file, "[default]\n" + String.join("\n", properties));
  }

  private void assertOpensWithKey(String expectedAccessKey) throws Exception {
    assertThat(runChildProcess()).isEqualTo(OPENED);
    assertThat(usedAccessKeys).containsExactly(expectedAccessKey);
  }

  private void assertOpenFails(String... expectedTexts) throws Exception {
    String message = runChildProcess();
    assertThat(usedAccessKeys).isEmpty();
    assertThat(message).contains(expectedTexts).doesNotContain("\n", "hunter2");
  }

  private String runChildProcess() throws Exception {
    ProcessBuilder builder =
        JavaProcesses.createBuilder(OpenerMain.class)
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    // The child resolves no other name, so it cannot reach a default endpoint of the SDK.
    Path hostsFile =
        Files.writeString(homeDirectory.resolve("hosts"), "127.0.0.1 store.test weir.store.test\n");
    builder.command().add(1, "-Djdk.net.hosts.file=" + hostsFile);
    builder.environment().clear();
    builder.environment().putAll(environment);
    Process process = builder.start();
    try {
      return new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  private void handleListing(HttpExchange exchange) throws IOException {
    usedHosts.add(exchange.getRequestHeaders().getFirst("Host"));
    String authorization = exchange.getRequestHeaders().getFirst("Authorization");
    usedAccessKeys.add(authorization.replaceFirst(".*Credential=([^/]*)/.*", "$1"));
    sendResponse(exchange, 200, "<ListBucketResult><Name>weir</Name></ListBucketResult>");
  }

  private static void handleRoleRequest(HttpExchange exchange) throws IOException {
    if (!new String(exchange.getRequestBody().readAllBytes(), UTF_8).contains("=valid-token")) {
      sendResponse(
          exchange,
          400,
          """
          <ErrorResponse><Error><Code>ExpiredTokenException</Code>
          <Message>The token has expired</Message></Error></ErrorResponse>
          """);
      return;
    }
    sendResponse(
        exchange,
        200,
        """
        <AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
        <AccessKeyId>web-identity</AccessKeyId><SecretAccessKey>s</SecretAccessKey>
        <SessionToken>t</SessionToken><Expiration>%s</Expiration>
        </Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>
        """
            .formatted(EXPIRATION));
  }

  private static void sendResponse(HttpExchange exchange, int status, String body)
      throws IOException {
    try (exchange) {
      byte[] bytes = body.getBytes(UTF_8);
      exchange.sendResponseHeaders(status, bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }

  /** Prints the outcome of opening the store. */
  static final class OpenerMain {
    static void main() {
      try {
        ObjectStores.openStore("s3://weir").close();
        System.out.println(OPENED);
      } catch (IOException | ConfigurationException exception) {
        System.out.println(exception.getMessage());
      }
    }

    private OpenerMain() {}
  }
}
