package dev.weir.connectors.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.connectors.PlainHttp;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;
import org.jspecify.annotations.Nullable;

/**
 * Blocking requests to a registry's REST API. It takes the client properties that Confluent's
 * client takes. No message quotes a property's value or a response, which may echo credentials,
 * except for the registry's reason to refuse a schema.
 */
final class RegistryClient implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_RESPONSE_BYTES = 16 << 20;
  private static final String PROPERTY_PREFIX = "schema.registry.";
  private static final Pattern CONTEXT = Pattern.compile(":\\.[^:]*:");
  private static final ObjectMapper JSON = new ObjectMapper();

  private final URI url;
  private final @Nullable String authorization;
  private final HttpClient client;

  RegistryClient(URI url, Map<String, Object> properties) throws IOException {
    this.url = url;
    authorization = findAuthorization(properties);
    if (authorization != null)
      PlainHttp.checkCredentialUrl(url.toString(), "The Schema Registry at " + url);
    client = createHttpClient(url, properties);
  }

  /**
   * Returns the schema {@code id}, unless it is not an Avro schema. A number is unique only within
   * a context, which the registry derives from {@code subject}.
   */
  Optional<Schema> fetchAvroSchema(SchemaId id, String subject) throws IOException {
    JsonNode document =
        fetchDocument(
            id.guid() == null
                ? "/schemas/ids/" + id + "?subject=" + encodeSubject(subject)
                : "/schemas/guids/" + id);
    if (!document.path("schemaType").asText("AVRO").equals("AVRO")) return Optional.empty();
    Schema.Parser parser = new Schema.Parser(NameValidator.NO_VALIDATION);
    return Optional.of(
        parseSchema(document, subject, parser.setValidateDefaults(false), new HashSet<>()));
  }

  /** Asks for any schema. That it is missing or forbidden says nothing about the job's schemas. */
  void checkReachable() throws IOException {
    int status = sendRequest(createRequest("/schemas/ids/1").build()).statusCode();
    if (status != 403 && status != 404) checkStatus(status);
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  /**
   * Parses the schemas that {@code document} refers to, each once, and then its own. A reference
   * without a context has that of the document's subject.
   */
  private Schema parseSchema(
      JsonNode document, String requestedSubject, Schema.Parser parser, Set<String> parsedNames)
      throws IOException {
    Matcher context = CONTEXT.matcher(document.path("subject").asText(requestedSubject));
    for (JsonNode reference : document.path("references")) {
      if (!parsedNames.add(reference.path("name").asText())) continue;
      String subject = reference.path("subject").asText();
      if (context.lookingAt() && !CONTEXT.matcher(subject).lookingAt())
        subject = context.group() + subject;
      String path =
          "/subjects/%s/versions/%d?deleted=true"
              .formatted(encodeSubject(subject), reference.path("version").asInt());
      parseSchema(fetchDocument(path), subject, parser, parsedNames);
    }
    try {
      return parser.parse(document.path("schema").asText());
    } catch (RuntimeException _) {
      throw new IOException("the response is not a valid Avro schema");
    }
  }

  static String encodeSubject(String subject) {
    return URLEncoder.encode(subject, UTF_8).replace("+", "%20");
  }

  /** Returns empty for the status 404. */
  Optional<JsonNode> findDocument(String path) throws IOException {
    return readDocument(sendRequest(createRequest(path).build()));
  }

  /**
   * Returns empty for the status 404.
   *
   * @throws SchemaRefusedException if the registry finds the schema invalid or incompatible
   */
  Optional<JsonNode> postSchema(String path, String schemaType, String schema) throws IOException {
    byte[] body = JSON.writeValueAsBytes(Map.of("schemaType", schemaType, "schema", schema));
    HttpResponse<byte[]> response =
        sendRequest(
            createRequest(path)
                .header("Content-Type", "application/vnd.schemaregistry.v1+json")
                .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                .build());
    if (response.statusCode() == 409 || response.statusCode() == 422)
      throw new SchemaRefusedException(parseBody(response).path("message").asText());
    return readDocument(response);
  }

  private static Optional<JsonNode> readDocument(HttpResponse<byte[]> response) throws IOException {
    if (response.statusCode() == 404) return Optional.empty();
    checkStatus(response.statusCode());
    return Optional.of(parseBody(response));
  }

  private HttpRequest.Builder createRequest(String path) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url.toString().replaceFirst("/$", "") + path));
    if (authorization != null) request.header("Authorization", authorization);
    return request;
  }

  private static void checkStatus(int status) throws IOException {
    if (status != 200) throw new IOException("HTTP status " + status + describeRemedy(status));
  }

  private JsonNode fetchDocument(String path) throws IOException {
    HttpResponse<byte[]> response = sendRequest(createRequest(path).build());
    checkStatus(response.statusCode());
    return parseBody(response);
  }

  private static JsonNode parseBody(HttpResponse<byte[]> response) throws IOException {
    try {
      return JSON.readTree(response.body());
    } catch (IOException _) {
      throw new IOException("the response is not JSON");
    }
  }

  /** The timeout of a request itself would not cover its body. */
  private HttpResponse<byte[]> sendRequest(HttpRequest request) throws IOException {
    try {
      return client
          .sendAsync(
              request,
              HttpResponse.BodyHandlers.limiting(
                  HttpResponse.BodyHandlers.ofByteArray(), MAX_RESPONSE_BYTES))
          .get(REQUEST_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException exception) {
      throw new IOException(String.valueOf(exception.getCause()), exception);
    } catch (TimeoutException _) {
      throw new IOException("no response within %d s".formatted(REQUEST_TIMEOUT.toSeconds()));
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new IOException("the request was interrupted", exception);
    }
  }

  private static String describeRemedy(int status) {
    return switch (status) {
      case 401, 403 -> "; correct basic.auth.user.info or bearer.auth.token in --kafka-config";
      case 404 ->
          "; restore the schema, name its subject in the location's option subject or key-subject, or reject its records with invalid-schema-ids";
      default -> "";
    };
  }

  private static @Nullable String findAuthorization(Map<String, Object> properties)
      throws IOException {
    String userInfo = findProperty(properties, "basic.auth.user.info");
    if (userInfo != null)
      return "Basic " + Base64.getEncoder().encodeToString(userInfo.getBytes(UTF_8));
    String token = findProperty(properties, "bearer.auth.token");
    if (token == null) return null;
    if (!token.matches("\\p{Graph}+"))
      throw new IOException("bearer.auth.token has a character that no HTTP header can have");
    return "Bearer " + token;
  }

  private static @Nullable String findProperty(Map<String, Object> properties, String name) {
    Object value = properties.getOrDefault(PROPERTY_PREFIX + name, properties.get(name));
    return value == null ? null : value.toString().strip();
  }

  private static HttpClient createHttpClient(URI url, Map<String, Object> properties)
      throws IOException {
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    if (!url.getScheme().equals("https")) return builder.build();
    Map<String, Object> tlsProperties = new HashMap<>();
    properties.forEach(
        (name, value) -> {
          if (name.startsWith(PROPERTY_PREFIX + "ssl."))
            tlsProperties.put(name.substring(PROPERTY_PREFIX.length()), value);
        });
    try (DefaultSslEngineFactory factory = new DefaultSslEngineFactory()) {
      factory.configure(
          new AbstractConfig(new ConfigDef().withClientSslSupport(), tlsProperties, false)
              .values());
      return builder.sslContext(factory.sslContext()).build();
    } catch (KafkaException _) {
      throw new IOException(
          "cannot load the stores that the schema.registry.ssl properties of --kafka-config name");
    }
  }
}
