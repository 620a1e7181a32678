package dev.weir.cli.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.runtime.security.ClusterCredentials;
import dev.weir.runtime.security.Hmac;
import java.security.MessageDigest;
import java.util.HexFormat;

/**
 * The bearer tokens of a cluster. The operator token may run code. The viewer token reads only
 * status and metrics, without the keys and records that they quote, and the dashboard token with
 * them. The read token reads only state. None of these reveals another token.
 */
public final class ApiTokens {
  private final String operatorToken;
  private final String viewerToken;
  private final String dashboardToken;
  private final String readToken;

  public ApiTokens(ClusterCredentials credentials) {
    operatorToken = credentials.getApiToken();
    viewerToken = deriveToken(operatorToken, "viewer");
    dashboardToken = deriveToken(operatorToken, "dashboard");
    readToken = deriveToken(operatorToken, "read");
  }

  private static String deriveToken(String operatorToken, String role) {
    return HexFormat.of()
        .formatHex(Hmac.computeHmac(operatorToken.getBytes(UTF_8), role.getBytes(UTF_8)));
  }

  public String getOperatorToken() {
    return operatorToken;
  }

  public String getViewerToken() {
    return viewerToken;
  }

  public String getDashboardToken() {
    return dashboardToken;
  }

  public String getReadToken() {
    return readToken;
  }

  boolean isReader(String authorization) {
    return matchesToken(authorization, readToken);
  }

  boolean isOperator(String authorization) {
    return matchesToken(authorization, operatorToken);
  }

  /** The dashboard token has the viewer's routes. */
  boolean isViewer(String authorization) {
    return matchesToken(authorization, viewerToken) || matchesToken(authorization, dashboardToken);
  }

  boolean maySeeRecords(String authorization) {
    return isOperator(authorization) || matchesToken(authorization, dashboardToken);
  }

  private static boolean matchesToken(String authorization, String token) {
    return MessageDigest.isEqual(
        ("Bearer " + token).getBytes(UTF_8), authorization.getBytes(UTF_8));
  }
}
