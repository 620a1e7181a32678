package dev.weir.runtime.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.regions.Region;

/** The variables of a backup's target alone select its server and identity. Sends no request. */
final class IsolatedAwsSettingsTest {
  private static final AwsEnvironment FIRST_SITE =
      new AwsEnvironment(Map.of("AWS_ENDPOINT_URL", "http://127.0.0.1:1"));

  @Test
  void takesEndpointAndKeysFromItsOwnProfile(@TempDir Path directory) throws IOException {
    Path config =
        Files.writeString(
            directory.resolve("config"),
            """
            [default]
            endpoint_url = http://127.0.0.1:1
            aws_access_key_id = first
            aws_secret_access_key = first-secret
            [profile site2]
            endpoint_url = http://127.0.0.1:2
            aws_access_key_id = second
            aws_secret_access_key = second-secret
            """);

    try (S3Clients clients =
        S3Clients.createClients(
            Map.of("AWS_CONFIG_FILE", config.toString(), "AWS_PROFILE", "site2"), "bucket")) {
      assertThat(clients.endpoints())
          .extracting(S3Endpoint::getName)
          .containsExactly("http://127.0.0.1:2");
      assertThat(
              ((AwsCredentialsProvider) clients.credentials()).resolveCredentials().accessKeyId())
          .isEqualTo("second");
    }
  }

  @Test
  void resolvesAwsWithoutTheEndpointOfTheProcess() {
    assertThat(
            new IsolatedAwsSettings(new AwsEnvironment(Map.of()), FIRST_SITE)
                .resolveBucketUri(Region.EU_WEST_1, "bucket"))
        .hasToString("https://bucket.s3.eu-west-1.amazonaws.com");
  }

  @Test
  void refusesToSendAWebIdentityTokenToTheFirstSite() {
    AwsEnvironment target =
        new AwsEnvironment(Map.of("AWS_WEB_IDENTITY_TOKEN_FILE", "token", "AWS_ROLE_ARN", "role"));

    assertThatThrownBy(new IsolatedAwsSettings(target, FIRST_SITE)::findIdentity)
        .hasMessageContaining("another STS endpoint");
  }
}
