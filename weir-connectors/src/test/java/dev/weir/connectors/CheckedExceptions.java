package dev.weir.connectors;

import java.io.IOException;
import java.text.ParseException;
import java.util.List;

/** Throws checked exceptions without declaring them, as code in other JVM languages does. */
public final class CheckedExceptions {
  private CheckedExceptions() {}

  public static List<Throwable> createExceptions() {
    return List.of(
        new IOException("from mapper"),
        new ParseException("from mapper", 0),
        new Throwable("from mapper"));
  }

  @SuppressWarnings("unchecked")
  public static <E extends Throwable> void throwUndeclared(Throwable exception) throws E {
    throw (E) exception;
  }
}
