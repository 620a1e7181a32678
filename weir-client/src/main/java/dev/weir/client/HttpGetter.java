package dev.weir.client;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.weir.client.internal.ClusterTrustManager;
import dev.weir.client.internal.Hosts;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/** Sends authenticated requests to the processes of one cluster. Thread-safe. */
final class HttpGetter implements AutoCloseable {
  private static final int TEMPORARY_REDIRECT = 307;
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private final HttpClient http;
  private final String authorization;

  HttpGetter(String token, @Nullable Path caFile) throws IOException {
    authorization = "Bearer " + token.strip();
    // Completing a response is too little work for a change of threads.
    HttpClient.Builder builder =
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).executor(Runnable::run);
    if (caFile != null) builder.sslContext(createSslContext(caFile));
    http = builder.build();
  }

  private static SSLContext createSslContext(Path caFile) throws IOException {
    try (InputStream input = Files.newInputStream(caFile)) {
      var certificate =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(null, new TrustManager[] {new ClusterTrustManager(certificate)}, null);
      return context;
    } catch (GeneralSecurityException exception) {
      throw new IOException("The file %s is not a CA certificate".formatted(caFile), exception);
    }
  }

  /**
   * Returns {@code url}, or throws {@link IllegalArgumentException} if it would expose the token.
   */
  static URI checkUrl(URI url) {
    if (url.getHost() != null
        && ("https".equals(url.getScheme())
            || ("http".equals(url.getScheme()) && Hosts.isLoopback(url.getHost())))) return url;
    throw new IllegalArgumentException(
        "Invalid URL %s://%s: expected https://HOST:PORT, or http://HOST:PORT for a loopback address"
            .formatted(url.getScheme(), url.getHost()));
  }

  /** {@code timeout} also covers the body, which the timeout of an {@link HttpRequest} does not. */
  HttpResponse<byte[]> sendRequest(String url, Duration timeout)
      throws IOException, InterruptedException {
    URI uri = checkUrl(URI.create(url));
    CompletableFuture<HttpResponse<byte[]>> response =
        http.sendAsync(
            HttpRequest.newBuilder(uri).header("Authorization", authorization).build(),
            HttpResponse.BodyHandlers.ofByteArray());
    try {
      return response.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException | TimeoutException exception) {
      throw new ReadException(
          HttpURLConnection.HTTP_UNAVAILABLE,
          "No answer from %s: %s"
              .formatted(
                  uri.getAuthority(),
                  exception.getCause() == null ? "timed out" : exception.getCause()));
    } finally {
      if (!response.isDone()) response.cancel(true);
    }
  }

  static boolean isRedirect(HttpResponse<?> response) {
    return response.statusCode() == TEMPORARY_REDIRECT;
  }

  /** Follows one redirect. A second one means that the processes disagree for a moment. */
  HttpResponse<byte[]> followRedirect(HttpResponse<?> redirect, Duration timeout)
      throws IOException, InterruptedException {
    HttpResponse<byte[]> response =
        sendRequest(redirect.headers().firstValue("Location").orElseThrow(), timeout);
    if (isRedirect(response))
      throw new ReadException(
          HttpURLConnection.HTTP_UNAVAILABLE, "The key or the leader is moving to another process");
    return response;
  }

  /** Returns the body of a success, and throws the {@link ReadException} of any other response. */
  static <T> T parseBody(HttpResponse<byte[]> response, Class<T> type) throws IOException {
    if (response.statusCode() == HttpURLConnection.HTTP_OK)
      return MAPPER.readValue(response.body(), type);
    String message = "HTTP status " + response.statusCode();
    if (response.headers().firstValue("Content-Type").orElse("").startsWith("application/json"))
      message = MAPPER.readTree(response.body()).path("error").asText(message);
    throw new ReadException(response.statusCode(), message);
  }

  static boolean isTransient(ReadException failure) {
    return failure.getStatus() >= HttpURLConnection.HTTP_BAD_GATEWAY;
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
