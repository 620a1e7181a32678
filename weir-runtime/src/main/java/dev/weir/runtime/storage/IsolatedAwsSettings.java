package dev.weir.runtime.storage;

import dev.weir.api.ConfigurationException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.WebIdentityTokenFileCredentialsProvider;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.endpoints.S3EndpointProvider;

/**
 * The settings of a store whose variables replace those of the process, as a backup's target does.
 *
 * <p>Invariant: no endpoint, region or identity comes from {@code processEnvironment}, which the
 * SDK's own look-ups read. What the SDK can take only from there is refused if it differs.
 */
record IsolatedAwsSettings(AwsEnvironment environment, AwsEnvironment processEnvironment) {
  /** Returns the variables, with the profile's endpoint and region where they have none. */
  AwsEnvironment applyProfile() {
    Map<String, String> variables = new HashMap<>(environment.variables());
    Map<String, String> properties = findProfile().map(Profile::properties).orElse(Map.of());
    if (environment
        .findVariable("WEIR_S3_ENDPOINTS", "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL")
        .isEmpty()) {
      if (properties.containsKey("services"))
        throw createRefusal("a profile's services section", "AWS_ENDPOINT_URL");
      variables.put("AWS_ENDPOINT_URL_S3", properties.getOrDefault("endpoint_url", ""));
    }
    if (environment.findVariable("AWS_REGION", "AWS_DEFAULT_REGION").isEmpty())
      variables.put("AWS_REGION", properties.getOrDefault("region", ""));
    return new AwsEnvironment(variables);
  }

  URI resolveBucketUri(Region region, String bucket) {
    return S3EndpointProvider.defaultProvider()
        .resolveEndpoint(
            parameters ->
                parameters
                    .region(region)
                    .bucket(bucket)
                    .useFips(isEnabled("AWS_USE_FIPS_ENDPOINT"))
                    .useDualStack(isEnabled("AWS_USE_DUALSTACK_ENDPOINT")))
        .join()
        .url();
  }

  private boolean isEnabled(String variable) {
    return environment.findVariable(variable).filter(Boolean::parseBoolean).isPresent();
  }

  /** Requires that the variables have no access keys. Is empty for the instance's identity. */
  Optional<AwsIdentity> findIdentity() throws IOException {
    if (AwsIdentity.hasVariablePair(environment, "AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_ROLE_ARN")) {
      checkStsEndpoint();
      return Optional.of(
          new AwsIdentity(
              "AWS_WEB_IDENTITY_TOKEN_FILE",
              () ->
                  WebIdentityTokenFileCredentialsProvider.builder()
                      .roleArn(environment.findVariable("AWS_ROLE_ARN").orElseThrow())
                      .webIdentityTokenFile(
                          Path.of(
                              environment
                                  .findVariable("AWS_WEB_IDENTITY_TOKEN_FILE")
                                  .orElseThrow()))
                      .build()));
    }
    Optional<Profile> profile = findProfile();
    if (environment.findVariable("AWS_PROFILE", "AWS_SHARED_CREDENTIALS_FILE").isPresent()
        || profile.filter(AwsIdentity::hasIdentity).isPresent()) {
      if (profile.flatMap(found -> found.property("role_arn")).isPresent()) checkStsEndpoint();
      return Optional.of(
          new AwsIdentity(
              "the profile " + getProfileName(),
              () ->
                  ProfileCredentialsProvider.builder()
                      .profileFile(readProfileFile())
                      .profileName(getProfileName())
                      .build()));
    }
    String[] containerVariables = {
      "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "AWS_CONTAINER_CREDENTIALS_FULL_URI"
    };
    if (environment.findVariable(containerVariables).isEmpty()) return Optional.empty();
    if (!isShared(containerVariables))
      throw createRefusal("another container's credentials", "access keys or AWS_PROFILE");
    return Optional.of(new AwsIdentity("the container", ContainerCredentialsProvider::create));
  }

  private void checkStsEndpoint() throws IOException {
    if (!isShared("AWS_ENDPOINT_URL_STS", "AWS_ENDPOINT_URL"))
      throw createRefusal(
          "a role from another STS endpoint than the snapshot store's", "access keys");
    AwsIdentity.checkStsEndpoint(environment);
  }

  private boolean isShared(String... variables) {
    return environment.findVariable(variables).equals(processEnvironment.findVariable(variables));
  }

  private String getProfileName() {
    return environment.findVariable("AWS_PROFILE").orElse("default");
  }

  private Optional<Profile> findProfile() {
    return readProfileFile().profile(getProfileName());
  }

  private ProfileFile readProfileFile() {
    ProfileFile.Aggregator aggregator = ProfileFile.aggregator();
    Stream.of(
            readFile("AWS_SHARED_CREDENTIALS_FILE", "credentials", ProfileFile.Type.CREDENTIALS),
            readFile("AWS_CONFIG_FILE", "config", ProfileFile.Type.CONFIGURATION))
        .flatMap(Optional::stream)
        .forEach(aggregator::addFile);
    return aggregator.build();
  }

  private Optional<ProfileFile> readFile(
      String variable, String defaultName, ProfileFile.Type type) {
    String home =
        Objects.requireNonNullElse(System.getenv("HOME"), System.getProperty("user.home"));
    Path path =
        environment.findVariable(variable).map(Path::of).orElse(Path.of(home, ".aws", defaultName));
    return Files.exists(path)
        ? Optional.of(ProfileFile.builder().content(path).type(type).build())
        : Optional.empty();
  }

  private static ConfigurationException createRefusal(String setting, String alternative) {
    return new ConfigurationException(
        "The S3 variables of a backup's target cannot select %s. Give it %s."
            .formatted(setting, alternative));
  }
}
