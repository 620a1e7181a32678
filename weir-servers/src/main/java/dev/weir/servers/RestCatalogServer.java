package dev.weir.servers;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** SeaweedFS as an Iceberg REST catalog, with the S3 server that stores its tables. */
public final class RestCatalogServer implements AutoCloseable {
  public static final String ACCESS_KEY = "weir-test";

  private static final String HOST = "127.0.0.1";
  private static final int TIMEOUT_MILLIS = 2000;
  private static final List<String> PORT_FLAGS =
      List.of(
          "master.port",
          "master.port.grpc",
          "volume.port",
          "volume.port.grpc",
          "filer.port",
          "filer.port.grpc",
          "s3.port",
          "s3.port.grpc",
          "s3.port.iceberg");

  private final Map<String, Integer> ports = new LinkedHashMap<>();
  private final String secretKey = UUID.randomUUID().toString();
  private final String program;
  private final ServerProcess process;

  public static RestCatalogServer start(Path directory) throws IOException {
    return new RestCatalogServer(directory.toAbsolutePath());
  }

  private RestCatalogServer(Path directory) throws IOException {
    program = Executables.findProgram("seaweedfs", "weed").toString();
    Path dataDirectory = directory.resolve("seaweedfs");
    List<String> command =
        new ArrayList<>(
            List.of(
                program,
                "server",
                "-dir=" + dataDirectory,
                "-ip=" + HOST,
                "-ip.bind=" + HOST,
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=100",
                "-filer",
                "-s3"));
    for (String flag : PORT_FLAGS) {
      ports.put(flag, Ports.findFreePort());
      command.add("-" + flag + "=" + ports.get(flag));
    }
    process =
        new ServerProcess(
            directory.resolve("seaweedfs.log"),
            dataDirectory,
            command,
            Map.of("AWS_ACCESS_KEY_ID", ACCESS_KEY, "AWS_SECRET_ACCESS_KEY", secretKey),
            () -> {},
            _ -> isReady());
    ServerProcess.startAll(List.of(process));
  }

  public URI getCatalogUri() {
    return formatUri("s3.port.iceberg");
  }

  public String getSecretKey() {
    return secretKey;
  }

  public URI getS3Endpoint() {
    return formatUri("s3.port");
  }

  @Override
  public void close() {
    process.kill();
  }

  private URI formatUri(String portFlag) {
    return URI.create("http://" + HOST + ":" + ports.get(portFlag));
  }

  /** The catalog answers with an error until its default bucket exists. */
  private boolean isReady() throws IOException {
    HttpURLConnection connection =
        (HttpURLConnection)
            getCatalogUri().resolve("/v1/namespaces").toURL().openConnection(Proxy.NO_PROXY);
    try {
      connection.setConnectTimeout(TIMEOUT_MILLIS);
      connection.setReadTimeout(TIMEOUT_MILLIS);
      if (connection.getResponseCode() == HttpURLConnection.HTTP_OK) return true;
    } finally {
      connection.disconnect();
    }
    createDefaultBucket();
    return false;
  }

  private void createDefaultBucket() throws IOException {
    String master = HOST + ":" + ports.get("master.port") + "." + ports.get("master.port.grpc");
    Process shell =
        new ProcessBuilder(program, "shell", "-master=" + master).redirectErrorStream(true).start();
    try (OutputStream commands = shell.getOutputStream()) {
      commands.write(
          "s3tables.bucket -create -name warehouse -account 000000000000\n".getBytes(UTF_8));
    }
    shell.getInputStream().transferTo(OutputStream.nullOutputStream());
  }
}
