package dev.weir.cli.console;

import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.Charset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the text of each {@code println} on one line, without control characters. The logger and a
 * stack trace make one such call for each of their lines, which may quote any input.
 */
public final class LineEscaper extends PrintStream {
  /** The tabs that indent a stack trace are harmless. */
  private static final Pattern CONTROL = Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}&&[^\\t]]");

  public LineEscaper(OutputStream target, Charset charset) {
    super(target, /* autoFlush= */ true, charset);
  }

  @Override
  public void println(@Nullable Object value) {
    println(String.valueOf(value));
  }

  /** One write keeps the line whole if processes share a file. */
  @Override
  public void println(@Nullable String text) {
    print(
        CONTROL
                .matcher(String.valueOf(text))
                .replaceAll(
                    match ->
                        Matcher.quoteReplacement(
                            "\\u%04x".formatted((int) match.group().charAt(0))))
            + System.lineSeparator());
  }
}
