package dev.weir.runtime.storage;

import dev.weir.api.ConfigurationException;
import dev.weir.state.storage.StoreRefusedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.auth.credentials.SystemPropertyCredentialsProvider;
import software.amazon.awssdk.auth.credentials.WebIdentityTokenFileCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.exception.SdkServiceException;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileFileLocation;
import software.amazon.awssdk.profiles.ProfileFileSystemSetting;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.sts.StsClient;
import software.amazon.awssdk.utils.SdkAutoCloseable;

/**
 * The source of the credentials for S3.
 *
 * <p>Invariant: only the configuration selects the source, never a failure. The SDK's default chain
 * has the same order, but it tries the next source after any exception.
 */
record AwsIdentity(String description, Supplier<AwsCredentialsProvider> providerFactory) {
  private static final Pattern IDENTITY_PROPERTY =
      Pattern.compile(
          "aws_(access_key_id|secret_access_key)|role_arn|source_profile"
              + "|(credential|web_identity|sso|login)_.*");

  /** Returns the provider of the first configured source, after it has given credentials once. */
  static RefreshingProvider createProvider(
      AwsEnvironment environment, @Nullable IsolatedAwsSettings isolated) throws IOException {
    AwsIdentity identity = selectIdentity(environment, isolated);
    AwsCredentialsProvider provider = null;
    try {
      provider = identity.providerFactory().get();
      provider.resolveCredentials();
      return new RefreshingProvider(provider, identity.description());
    } catch (RuntimeException e) { // The providers throw several types besides SdkException.
      if (provider instanceof SdkAutoCloseable closeable) closeable.close();
      String message =
          "Cannot get S3 credentials from %s: %s"
              .formatted(
                  identity.description(), String.valueOf(e.getMessage()).replaceAll("\\s+", " "));
      boolean isOutage =
          e instanceof SdkServiceException response
              && (response.statusCode() >= 500 || response.isThrottlingException());
      throw isOutage ? new IOException(message, e) : new StoreRefusedException(message, e);
    }
  }

  /** Reports a failed refresh as a failed request, which is repeated like any other. */
  record RefreshingProvider(AwsCredentialsProvider provider, String description)
      implements AwsCredentialsProvider, SdkAutoCloseable {
    @Override
    public AwsCredentials resolveCredentials() {
      try {
        return provider.resolveCredentials();
      } catch (RuntimeException e) {
        throw SdkClientException.create(
            "cannot refresh the S3 credentials from %s: %s".formatted(description, e.getMessage()),
            e);
      }
    }

    @Override
    public void close() {
      if (provider instanceof SdkAutoCloseable closeable) closeable.close();
    }
  }

  private static AwsIdentity selectIdentity(
      AwsEnvironment environment, @Nullable IsolatedAwsSettings isolated) throws IOException {
    if (hasVariablePair(environment, "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")) {
      return new AwsIdentity(
          "AWS_ACCESS_KEY_ID", () -> StaticCredentialsProvider.create(readKeys(environment)));
    }
    if (isolated != null)
      return isolated.findIdentity().orElseGet(AwsIdentity::getInstanceIdentity);
    if (System.getProperty("aws.accessKeyId") != null) {
      return new AwsIdentity(
          "the system property aws.accessKeyId", SystemPropertyCredentialsProvider::create);
    }
    if (hasVariablePair(environment, "AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_ROLE_ARN")) {
      checkStsEndpoint(environment);
      return new AwsIdentity(
          "AWS_WEB_IDENTITY_TOKEN_FILE", WebIdentityTokenFileCredentialsProvider::create);
    }
    String profileName = ProfileFileSystemSetting.AWS_PROFILE.getStringValueOrThrow();
    if (!profileName.equals("default")
        || environment.findVariable("AWS_PROFILE", "AWS_SHARED_CREDENTIALS_FILE").isPresent()
        || hasDefaultProfileIdentity()) {
      checkStsEndpoint(environment);
      return new AwsIdentity(
          "the profile %s (AWS_PROFILE, AWS_SHARED_CREDENTIALS_FILE)".formatted(profileName),
          ProfileCredentialsProvider::create);
    }
    if (environment
        .findVariable(
            "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "AWS_CONTAINER_CREDENTIALS_FULL_URI")
        .isPresent()) {
      return new AwsIdentity("the container", ContainerCredentialsProvider::create);
    }
    return getInstanceIdentity();
  }

  private static AwsIdentity getInstanceIdentity() {
    return new AwsIdentity(
        "the EC2 instance, which is the default without AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY",
        InstanceProfileCredentialsProvider::create);
  }

  /** The SDK also takes the endpoint from the profile or a system property. Sends no request. */
  static void checkStsEndpoint(AwsEnvironment environment) throws IOException {
    environment
        .parseEndpoints("AWS_ENDPOINT_URL_STS", "AWS_ENDPOINT_URL")
        .forEach(environment::checkEncryption);
    try (StsClient client =
        StsClient.builder()
            .region(Region.US_EAST_1)
            .credentialsProvider(AnonymousCredentialsProvider.create())
            .build()) {
      client
          .serviceClientConfiguration()
          .endpointOverride()
          .ifPresent(environment::checkEncryption);
    } catch (SdkException | IllegalArgumentException _) {
      // The profile is unreadable, which its credentials provider reports.
    }
  }

  /** Returns whether both variables are set, and throws if only one is. */
  static boolean hasVariablePair(AwsEnvironment environment, String first, String second) {
    boolean hasFirst = environment.findVariable(first).isPresent();
    if (hasFirst == environment.findVariable(second).isPresent()) return hasFirst;
    throw new ConfigurationException(
        "%s is set without %s. Set both for S3, or neither."
            .formatted(hasFirst ? first : second, hasFirst ? second : first));
  }

  private static AwsCredentials readKeys(AwsEnvironment environment) {
    String accessKey = environment.findVariable("AWS_ACCESS_KEY_ID").orElseThrow();
    String secretKey = environment.findVariable("AWS_SECRET_ACCESS_KEY").orElseThrow();
    Optional<String> token = environment.findVariable("AWS_SESSION_TOKEN");
    return token.isPresent()
        ? AwsSessionCredentials.create(accessKey, secretKey, token.get())
        : AwsBasicCredentials.create(accessKey, secretKey);
  }

  static boolean hasIdentity(Profile profile) {
    return profile.properties().keySet().stream().anyMatch(IDENTITY_PROPERTY.asMatchPredicate());
  }

  /** A file that cannot be read or parsed may name an identity, so it counts as one. */
  private static boolean hasDefaultProfileIdentity() {
    Stream<Path> files =
        Stream.of(
            ProfileFileLocation.credentialsFilePath(), ProfileFileLocation.configurationFilePath());
    if (files.anyMatch(file -> Files.exists(file) && !Files.isReadable(file))) return true;
    try {
      return ProfileFile.defaultProfileFile()
          .profile("default")
          .filter(AwsIdentity::hasIdentity)
          .isPresent();
    } catch (IllegalArgumentException _) {
      return true;
    }
  }
}
