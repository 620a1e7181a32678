package dev.weir.connectors;

import dev.weir.api.ConfigurationException;
import java.util.regex.Pattern;

/** The rule that no credential crosses a network unencrypted, unless the operator has chosen it. */
public final class PlainHttp {
  /** No name is resolved, so all machines get the same result. */
  public static final Pattern LOOPBACK_HOST = Pattern.compile("localhost|127(\\.\\d+){3}|\\[::1]");

  private static final String ALLOW_VARIABLE = "WEIR_ALLOW_HTTP_CREDENTIALS";
  private static final Pattern PROTECTED_URL =
      Pattern.compile("(?i)https://.*|http://(" + LOOPBACK_HOST + ")(:\\d+)?(/.*)?");

  private PlainHttp() {}

  /** Returns whether requests to {@code url} are encrypted, or stay on this machine. */
  public static boolean isProtected(String url) {
    return PROTECTED_URL.matcher(url).matches();
  }

  /**
   * Throws {@link ConfigurationException} unless credentials may be exchanged with {@code url}.
   *
   * @param urlName names the URL in the message, because the URL may have a password
   */
  public static void checkCredentialUrl(String url, String urlName) {
    if (isProtected(url) || Boolean.parseBoolean(System.getenv(ALLOW_VARIABLE))) return;
    throw new ConfigurationException(
        "%s is neither https:// nor on loopback, so whoever is on the network path could read its credentials. Use https://, or set %s=true on every coordinator and worker."
            .formatted(urlName, ALLOW_VARIABLE));
  }
}
