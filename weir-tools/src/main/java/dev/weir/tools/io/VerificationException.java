package dev.weir.tools.io;

/** The output breaks the contract. The message says where and how. */
public final class VerificationException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public VerificationException(String message) {
    super(message);
  }
}
