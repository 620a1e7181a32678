package dev.weir.api;

import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.source.InputFormat;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * One kind of row from which {@code weir state import} builds a keyed function's state.
 *
 * <p>The rows of a key arrive in ascending order of their times, and rows with one time in the
 * order of the job's inputs, the shards, the files and the lines. An {@link
 * IllegalArgumentException} from the row's constructor or from the importer fails the import with
 * the row's location.
 *
 * @param flagName the flag that names the files; it may be omitted
 * @param functionName the keyed function whose state the rows become
 * @param keySelector returns a key of that function
 * @param timeSelector see {@link #withTime}
 * @param importerFactory is called once for each range of keys, and one thread calls its result
 */
public record ImportInput<T>(
    String flagName,
    InputFormat<T> format,
    Codec<T> rowCodec,
    String functionName,
    Function<? super T, ?> keySelector,
    ToLongFunction<? super T> timeSelector,
    Function<ImportContext, Consumer<T>> importerFactory) {

  /** Returns an input in the format of {@link InputFormat#forRecord}, with the earliest time. */
  public static <T extends Record> ImportInput<T> forRecord(
      String flagName,
      Class<T> rowType,
      String functionName,
      Function<? super T, ?> keySelector,
      Function<ImportContext, Consumer<T>> importerFactory) {
    return new ImportInput<>(
        flagName,
        InputFormat.forRecord(rowType),
        Codecs.forCompactRecord(rowType),
        functionName,
        keySelector,
        _ -> Long.MIN_VALUE,
        importerFactory);
  }

  /**
   * Sorts the rows by {@code newTimeSelector}. Rows that fill a time map need it, because a time
   * map's tables are compact and expire one by one only if they are written in time order.
   */
  public ImportInput<T> withTime(ToLongFunction<? super T> newTimeSelector) {
    return new ImportInput<>(
        flagName, format, rowCodec, functionName, keySelector, newTimeSelector, importerFactory);
  }
}
