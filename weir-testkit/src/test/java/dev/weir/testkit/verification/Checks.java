package dev.weir.testkit.verification;

/** An assertion that costs little when it holds, since it runs after most steps. */
final class Checks {
  private Checks() {}

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  static void checkThat(boolean condition, String format, Object... arguments) {
    if (!condition) throw new AssertionError(format.formatted(arguments));
  }
}
