package dev.weir.connectors.kafka;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobHaltedException;
import java.io.IOException;
import java.net.SocketException;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import javax.security.auth.login.LoginException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.IllegalSaslStateException;

/** Tells an outage of an identity provider from credentials that an operator must correct. */
public final class LoginFailures {
  /** JAAS turns a login module's exception into the message of a {@link LoginException}. */
  private static final Pattern PERMANENT_LOGIN_FAILURE =
      Pattern.compile("The response code 40[013] and|No LoginModule found");

  /** Amazon MSK limits new connections, and rotated credentials may have another principal. */
  private static final Pattern REFUSAL_OF_ONE_CONNECTION =
      Pattern.compile("Too many connects|Cannot change principals during re-authentication");

  private static final Pattern DECRYPTION_FAILURE =
      Pattern.compile("bad_record_mac|Invalid Alert message");

  /**
   * Returns whether a refused client's credentials were replaced, and makes it use the new ones.
   */
  @FunctionalInterface
  public interface Renewal {
    boolean renewCredentials() throws IOException;
  }

  private LoginFailures() {}

  /**
   * Returns whether {@code failure} says nothing against the configured credentials. An OAuth token
   * expires while its endpoint is down, and the library replaces it when the endpoint is back. A
   * broker reports an illegal state for a second re-authentication within one second.
   */
  public static boolean isTransient(AuthenticationException failure) {
    return failure instanceof IllegalSaslStateException
        || REFUSAL_OF_ONE_CONNECTION.matcher(String.valueOf(failure.getMessage())).find()
        || isTokenRefused(failure)
        || isDecryptionFailure(failure);
  }

  /**
   * A broker that closes a connection directly after a TLS 1.3 handshake can send a record that
   * fails its integrity check. With TLS 1.2, it can send an alert that the client cannot parse. A
   * refused certificate has a different alert.
   */
  private static boolean isDecryptionFailure(AuthenticationException failure) {
    return failure.getCause() instanceof SSLException cause
        && DECRYPTION_FAILURE.matcher(String.valueOf(cause.getMessage())).find();
  }

  static boolean isTokenRefused(AuthenticationException failure) {
    return String.valueOf(failure.getMessage()).contains("invalid_token");
  }

  /**
   * Returns the error for a failed TLS handshake or SASL exchange at {@code address}: an {@link
   * IOException} if a retry may succeed, and otherwise a {@link JobHaltedException}.
   */
  public static Exception translateFailure(
      String address, AuthenticationException failure, Renewal renewal) {
    String detail = failure.getCause() == null ? "" : ": " + failure.getCause().getMessage();
    String message =
        "Authentication with Kafka at %s failed (%s%s); check --kafka-config"
            .formatted(address, failure.getMessage(), detail);
    try {
      return renewal.renewCredentials() || isTransient(failure)
          ? new IOException(message)
          : new JobHaltedException(message);
    } catch (IOException | ConfigurationException exception) {
      // Another configuration error is no reason to halt, because a file may be half written.
      String causes = message + ": " + exception.getMessage();
      return PERMANENT_LOGIN_FAILURE.matcher(causes).find()
          ? new JobHaltedException(causes)
          : new IOException(causes);
    }
  }

  /** Returns whether a client whose creation threw {@code failure} may be created later. */
  static boolean isCreationTransient(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof LoginException) {
        return !PERMANENT_LOGIN_FAILURE.matcher(String.valueOf(cause.getMessage())).find();
      }
      if (cause instanceof SocketException) return true;
    }
    return false;
  }
}
