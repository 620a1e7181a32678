package dev.weir.testkit.simulation;

/** What one offset of a {@link SimulatedSource} holds. */
public sealed interface LogEntry<T> {
  /** A record that decodes to {@code value}. */
  record Valid<T>(T value) implements LogEntry<T> {}

  /** A record that cannot be decoded. */
  record Invalid<T>(String detail) implements LogEntry<T> {}

  /** An offset without a record, such as a transaction marker. */
  record Gap<T>() implements LogEntry<T> {}
}
