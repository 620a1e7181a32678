package dev.weir.iceberg;

import dev.weir.api.ConfigurationException;
import dev.weir.connectors.PlainHttp;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.SupportsStorageCredentials;

/** Applies {@link PlainHttp} to the secrets that a REST catalog receives and hands out. */
final class CatalogCredentials {
  private static final Pattern CREDENTIAL_PROPERTY =
      Pattern.compile(
          "(?i)token|credential|rest\\.auth\\.basic\\.password|urn:ietf:params:oauth:token-type:.*"
              + "|header\\.(?!X-Iceberg-Access-Delegation$).*");
  private static final String OAUTH_URL = "oauth2-server-uri";
  private static final String STORAGE_SECRET = "s3.secret-access-key";

  private final Map<String, String> properties;

  /** Throws {@link ConfigurationException} if a request would expose one of {@code properties}. */
  CatalogCredentials(Map<String, String> properties) {
    this.properties = Map.copyOf(properties);
    if (properties.keySet().stream().anyMatch(CREDENTIAL_PROPERTY.asMatchPredicate()))
      checkCatalogUrl();
    String oauthUrl = properties.get(OAUTH_URL);
    if (oauthUrl == null) return;
    // The library's errors quote the URL.
    if (oauthUrl.contains("@")) {
      throw new ConfigurationException(
          "%s of the Iceberg output's config must have no user or password. Set credential=ID:SECRET instead."
              .formatted(OAUTH_URL));
    }
    if (oauthUrl.contains("://"))
      PlainHttp.checkCredentialUrl(oauthUrl, OAUTH_URL + " of the Iceberg output's config");
  }

  /**
   * Halts if the catalog has sent storage credentials unencrypted, before any row depends on them.
   */
  void checkVendedCredentials(FileIO io) {
    if (!(io instanceof SupportsStorageCredentials storage)) return;
    if (!storage.credentials().isEmpty()
        || !Objects.equals(io.properties().get(STORAGE_SECRET), properties.get(STORAGE_SECRET)))
      checkCatalogUrl();
  }

  private void checkCatalogUrl() {
    PlainHttp.checkCredentialUrl(
        properties.getOrDefault(CatalogProperties.URI, ""),
        "The REST catalog of the Iceberg output");
  }
}
