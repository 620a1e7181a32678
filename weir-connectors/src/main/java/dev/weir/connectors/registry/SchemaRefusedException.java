package dev.weir.connectors.registry;

/** An output stream's columns do not fit its subject. The message is one line of limited length. */
public final class SchemaRefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int MAX_REASON_LENGTH = 2000;

  public SchemaRefusedException(String reason) {
    super(
        reason
            .substring(0, Math.min(reason.length(), MAX_REASON_LENGTH))
            .replaceAll("\\p{Cc}", " "));
  }
}
