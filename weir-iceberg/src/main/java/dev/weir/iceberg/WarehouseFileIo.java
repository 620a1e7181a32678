package dev.weir.iceberg;

import dev.weir.api.JobHaltedException;
import dev.weir.connectors.PlainHttp;
import dev.weir.connectors.file.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.aws.s3.S3FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.StorageCredential;
import org.apache.iceberg.io.SupportsBulkOperations;
import org.apache.iceberg.io.SupportsStorageCredentials;
import org.jspecify.annotations.Nullable;

/**
 * The files of tables on S3 or in a directory. The library's own choice by scheme, and its access
 * to local files, need Hadoop.
 */
public final class WarehouseFileIo implements SupportsBulkOperations, SupportsStorageCredentials {
  private static final long serialVersionUID = 1;
  private static final Pattern S3_LOCATION = Pattern.compile("s3[an]?://.*");
  private static final Pattern LOCAL_LOCATION = Pattern.compile("(?:file:(?://)?)?(/.*)");

  private Map<String, String> properties = Map.of();
  private List<StorageCredential> credentials = List.of();
  private @Nullable S3FileIO s3;

  @Override
  public void initialize(Map<String, String> newProperties) {
    properties = Map.copyOf(newProperties);
  }

  @Override
  public Map<String, String> properties() {
    return properties;
  }

  @Override
  public void setCredentials(List<StorageCredential> newCredentials) {
    credentials = List.copyOf(newCredentials);
  }

  @Override
  public List<StorageCredential> credentials() {
    return credentials;
  }

  @Override
  public InputFile newInputFile(String location) {
    return isOnS3(location)
        ? getS3().newInputFile(location)
        : new LocalFile(location, parsePath(location));
  }

  @Override
  public InputFile newInputFile(String location, long length) {
    return isOnS3(location) ? getS3().newInputFile(location, length) : newInputFile(location);
  }

  @Override
  public OutputFile newOutputFile(String location) {
    return isOnS3(location)
        ? getS3().newOutputFile(location)
        : new LocalFile(location, parsePath(location));
  }

  @Override
  public void deleteFile(String location) {
    try {
      if (isOnS3(location)) getS3().deleteFile(location);
      else Files.deleteIfExists(parsePath(location));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Without this method the library would delete in its own pool; see {@link TableCommits}. */
  @Override
  public void deleteFiles(Iterable<String> locations) {
    locations.forEach(this::deleteFile);
  }

  /** Deletes all files below {@code directory}, whose location ends with a slash. */
  void deleteDirectory(String directory) throws IOException {
    if (isOnS3(directory)) getS3().deletePrefix(directory);
    else DurableFiles.deleteRecursively(parsePath(directory));
  }

  @Override
  public synchronized void close() {
    if (s3 != null) s3.close();
  }

  private static boolean isOnS3(String location) {
    return S3_LOCATION.matcher(location).matches();
  }

  private static Path parsePath(String location) {
    Matcher path = LOCAL_LOCATION.matcher(location);
    if (path.matches()) return Path.of(path.group(1));
    throw new JobHaltedException(
        "The Iceberg file %s is neither on S3 nor in a directory. Use a warehouse of one of these kinds."
            .formatted(location));
  }

  private synchronized S3FileIO getS3() {
    if (s3 == null) {
      MultipartPool.replacePool();
      S3FileIO created = new S3FileIO();
      created.setCredentials(credentials);
      created.initialize(createS3Properties(System.getenv()));
      s3 = created;
    }
    return s3;
  }

  /** The environment has the meaning that it has for the snapshot store. */
  private Map<String, String> createS3Properties(Map<String, String> environment) {
    Map<String, String> merged = new HashMap<>(properties);
    // The default factory needs the SDK's clients for Glue, KMS and DynamoDB.
    merged.putIfAbsent(
        "s3.client-factory-impl", "org.apache.iceberg.aws.s3.DefaultS3FileIOAwsClientFactory");
    String endpoint = merged.get("s3.endpoint");
    if (endpoint == null) endpoint = environment.get("AWS_ENDPOINT_URL_S3");
    if (endpoint == null) endpoint = environment.get("AWS_ENDPOINT_URL");
    if (endpoint == null) return merged;
    if (!PlainHttp.isProtected(endpoint) && !"true".equals(environment.get("WEIR_S3_ALLOW_HTTP"))) {
      throw new JobHaltedException(
          "The S3 endpoint of the Iceberg warehouse is not encrypted. Use https://, or set WEIR_S3_ALLOW_HTTP=true.");
    }
    merged.put("s3.endpoint", endpoint);
    merged.putIfAbsent("s3.path-style-access", "true");
    merged.putIfAbsent("client.region", environment.getOrDefault("AWS_REGION", "us-east-1"));
    return merged;
  }
}
