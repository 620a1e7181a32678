package dev.weir.connectors.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.security.interfaces.RSAPublicKey;
import java.time.Instant;
import java.util.Base64;

/** An OAuth token endpoint on loopback that signs short-lived tokens, or answers an error. */
final class TokenEndpoint implements AutoCloseable {
  static final String ISSUER = "test-issuer";
  static final String AUDIENCE = "kafka";

  private static final int LIFETIME_SECONDS = 4;

  volatile int statusCode = 200;

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
  private final KeyPair keys = KeyPairGenerator.getInstance("RSA").generateKeyPair();

  TokenEndpoint() throws IOException, GeneralSecurityException {
    RSAPublicKey key = (RSAPublicKey) keys.getPublic();
    String keySet =
        "{'keys':[{'kty':'RSA','kid':'1','alg':'RS256','n':'%s','e':'%s'}]}"
            .formatted(
                encodeBytes(key.getModulus().toByteArray()),
                encodeBytes(key.getPublicExponent().toByteArray()));
    server.createContext("/keys", exchange -> sendJson(exchange, 200, keySet));
    server.createContext(
        "/token",
        exchange -> {
          int code = statusCode;
          sendJson(
              exchange,
              code,
              code == 200 ? "{'access_token':'%s'}".formatted(createToken()) : "{'error':'test'}");
        });
    server.start();
  }

  String getUrl(String path) {
    return "http://127.0.0.1:%d/%s".formatted(server.getAddress().getPort(), path);
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private String createToken() throws IOException {
    long nowSeconds = Instant.now().getEpochSecond();
    String claims =
        "{'sub':'weir','iss':'%s','aud':'%s','iat':%d,'exp':%d}"
            .formatted(ISSUER, AUDIENCE, nowSeconds, nowSeconds + LIFETIME_SECONDS);
    String content =
        encodeBytes(toJson("{'alg':'RS256','kid':'1'}")) + "." + encodeBytes(toJson(claims));
    try {
      Signature signature = Signature.getInstance("SHA256withRSA");
      signature.initSign(keys.getPrivate());
      signature.update(content.getBytes(UTF_8));
      return content + "." + encodeBytes(signature.sign());
    } catch (GeneralSecurityException exception) {
      throw new IOException(exception);
    }
  }

  private static void sendJson(HttpExchange exchange, int code, String text) throws IOException {
    try (exchange) {
      byte[] body = toJson(text);
      exchange.sendResponseHeaders(code, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private static byte[] toJson(String textWithSingleQuotes) {
    return textWithSingleQuotes.replace('\'', '"').getBytes(UTF_8);
  }

  private static String encodeBytes(byte[] bytes) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }
}
