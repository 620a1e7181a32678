package dev.weir.servers;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** A single-node MinIO server with random credentials and one bucket, {@link #BUCKET}. */
public final class MinioServer implements AutoCloseable {
  /** The bucket that exists after every start. */
  public static final String BUCKET = "weir";

  private static final int HEALTH_TIMEOUT_MILLIS = 2000;

  private final String accessKey = "weir-test";
  private final String secretKey = UUID.randomUUID().toString();
  private final URI endpoint;
  private final ServerProcess process;

  public static MinioServer start(Path directory) throws IOException {
    return new MinioServer(directory.toAbsolutePath());
  }

  private MinioServer(Path directory) throws IOException {
    String address = "127.0.0.1:" + Ports.findFreePort();
    Path dataDirectory = directory.resolve("minio");
    endpoint = URI.create("http://" + address);
    process =
        new ServerProcess(
            directory.resolve("minio.log"),
            dataDirectory,
            List.of(
                Executables.findProgram("minio", "minio").toString(),
                "server",
                "--address=" + address,
                "--certs-dir=" + directory.resolve("minio-certs"),
                dataDirectory.toString()),
            Map.of(
                "MINIO_UPDATE", "off",
                "MINIO_BROWSER", "off",
                "MINIO_CALLHOME_ENABLE", "off",
                "MINIO_ROOT_USER", accessKey,
                "MINIO_ROOT_PASSWORD", secretKey),
            // On a single drive a bucket is a top-level directory.
            () -> Files.createDirectories(dataDirectory.resolve(BUCKET)),
            _ -> isHealthy());
    ServerProcess.startAll(List.of(process));
  }

  public URI getEndpoint() {
    return endpoint;
  }

  /** Returns the environment variables that direct an AWS client to this server. */
  public Map<String, String> getClientEnvironment() {
    return Map.of(
        "AWS_ENDPOINT_URL",
        endpoint.toString(),
        "AWS_REGION",
        "us-east-1",
        "AWS_ACCESS_KEY_ID",
        accessKey,
        "AWS_SECRET_ACCESS_KEY",
        secretKey,
        "AWS_EC2_METADATA_DISABLED",
        "true");
  }

  public ServerProcess getProcess() {
    return process;
  }

  @Override
  public void close() {
    process.kill();
  }

  private boolean isHealthy() throws IOException {
    HttpURLConnection connection =
        (HttpURLConnection)
            endpoint.resolve("/minio/health/cluster").toURL().openConnection(Proxy.NO_PROXY);
    try {
      connection.setConnectTimeout(HEALTH_TIMEOUT_MILLIS);
      connection.setReadTimeout(HEALTH_TIMEOUT_MILLIS);
      return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
    } finally {
      connection.disconnect();
    }
  }
}
