package dev.weir.connectors.chunk;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Parses a column's text only if it differs from the previous row's. One thread uses it. */
public final class LastResultCache<V> {
  private final Function<String, V> parser;
  private String lastText = "";
  private @Nullable V lastResult;

  public LastResultCache(Function<String, V> parser) {
    this.parser = parser;
  }

  public V parseText(String text) {
    if (lastResult == null || !text.equals(lastText)) {
      lastResult = parser.apply(text);
      lastText = text;
    }
    return lastResult;
  }
}
