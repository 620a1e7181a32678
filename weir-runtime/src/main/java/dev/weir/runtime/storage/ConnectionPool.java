package dev.weir.runtime.storage;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Locale;
import org.apache.http.HttpHost;
import org.apache.http.auth.AuthScope;
import org.apache.http.auth.NTCredentials;
import org.apache.http.client.config.RequestConfig;
import org.apache.http.client.methods.CloseableHttpResponse;
import org.apache.http.client.methods.HttpUriRequest;
import org.apache.http.config.RegistryBuilder;
import org.apache.http.conn.socket.ConnectionSocketFactory;
import org.apache.http.conn.socket.PlainConnectionSocketFactory;
import org.apache.http.conn.ssl.SSLConnectionSocketFactory;
import org.apache.http.impl.client.BasicCredentialsProvider;
import org.apache.http.impl.client.CloseableHttpClient;
import org.apache.http.impl.client.DefaultConnectionKeepAliveStrategy;
import org.apache.http.impl.client.HttpClientBuilder;
import org.apache.http.impl.conn.PoolingHttpClientConnectionManager;
import software.amazon.awssdk.http.apache.ProxyConfiguration;

/**
 * The HTTP connections to one endpoint, with the JVM's TLS settings and the AWS SDK's proxy
 * settings. It repeats no request and follows no redirect. Thread-safe.
 */
final class ConnectionPool implements AutoCloseable {
  private static final int MAX_CONNECTIONS = 256;
  private static final long MAX_IDLE_MILLIS = Duration.ofSeconds(15).toMillis();

  /** The timeouts of {@link S3Attempt} come before the socket's. */
  private static final RequestConfig REQUEST_CONFIG =
      RequestConfig.custom()
          .setConnectTimeout(2_000)
          .setConnectionRequestTimeout(10_000)
          .setSocketTimeout(120_000)
          .setNormalizeUri(false)
          .build();

  private final PoolingHttpClientConnectionManager connections;
  private final CloseableHttpClient client;

  ConnectionPool(URI endpoint) {
    RegistryBuilder<ConnectionSocketFactory> sockets = RegistryBuilder.create();
    sockets.register("http", PlainConnectionSocketFactory.getSocketFactory());
    sockets.register("https", SSLConnectionSocketFactory.getSystemSocketFactory());
    connections = new PoolingHttpClientConnectionManager(sockets.build());
    connections.setMaxTotal(MAX_CONNECTIONS);
    connections.setDefaultMaxPerRoute(MAX_CONNECTIONS);
    HttpClientBuilder builder =
        HttpClientBuilder.create()
            .setConnectionManager(connections)
            .setDefaultRequestConfig(REQUEST_CONFIG)
            .setUserAgent("weir")
            .setKeepAliveStrategy(
                (response, context) -> {
                  long millis =
                      DefaultConnectionKeepAliveStrategy.INSTANCE.getKeepAliveDuration(
                          response, context);
                  return millis > 0 ? Math.min(millis, MAX_IDLE_MILLIS) : MAX_IDLE_MILLIS;
                })
            .disableAutomaticRetries()
            .disableRedirectHandling()
            .disableContentCompression()
            .disableCookieManagement()
            .disableConnectionState();
    configureProxy(builder, endpoint);
    client = builder.build();
  }

  CloseableHttpResponse sendRequest(HttpUriRequest request) throws IOException {
    return client.execute(request);
  }

  void closeExpiredConnections() {
    connections.closeExpiredConnections();
  }

  @Override
  public void close() {
    connections.shutdown();
  }

  private static void configureProxy(HttpClientBuilder builder, URI endpoint) {
    ProxyConfiguration proxy = ProxyConfiguration.builder().build();
    String host = endpoint.getHost().toLowerCase(Locale.ROOT);
    if (proxy.host() == null
        || proxy.port() <= 0
        || proxy.nonProxyHosts().stream().anyMatch(host::matches)) return;
    builder.setProxy(new HttpHost(proxy.host(), proxy.port(), proxy.scheme()));
    if (proxy.username() == null || proxy.password() == null) return;
    BasicCredentialsProvider credentials = new BasicCredentialsProvider();
    credentials.setCredentials(
        new AuthScope(proxy.host(), proxy.port()),
        new NTCredentials(proxy.username(), proxy.password(), null, null));
    builder.setDefaultCredentialsProvider(credentials);
  }
}
