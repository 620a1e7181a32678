package dev.weir.api;

import dev.weir.api.source.InputFormat;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One kind of row from which {@code weir state import} builds a keyed function's state.
 *
 * <p>The rows of a key arrive in ascending order of their times, and rows with one time in the
 * order of the job's inputs, the shards, the files and the lines. An {@link
 * IllegalArgumentException} from the row's constructor or from the importer fails the import with
 * the row's location.
 *
 * @param flagName the flag that names the files; it may be omitted
 * @param rowType has the fields of {@link InputFormat#forRecord}
 * @param functionName the keyed function whose state the rows become
 * @param keySelector returns a key of that function
 * @param timeSelector see {@link #withTime}
 * @param importerFactory is called once for each range of keys, and one thread calls its result
 * @param timeMapName see {@link #withTimeMap}
 */
public record ImportInput<T extends Record>(
    String flagName,
    Class<T> rowType,
    String functionName,
    Function<? super T, ?> keySelector,
    ToLongFunction<? super T> timeSelector,
    Function<ImportContext, Consumer<T>> importerFactory,
    @Nullable String timeMapName) {

  /** Returns an input whose rows all have the earliest time. */
  public static <T extends Record> ImportInput<T> forRecord(
      String flagName,
      Class<T> rowType,
      String functionName,
      Function<? super T, ?> keySelector,
      Function<ImportContext, Consumer<T>> importerFactory) {
    return new ImportInput<>(
        flagName, rowType, functionName, keySelector, _ -> Long.MIN_VALUE, importerFactory, null);
  }

  /**
   * Sorts the rows by {@code newTimeSelector}. Rows that fill a time map need it, because a time
   * map's tables are compact and expire one by one only if they are written in time order.
   */
  public ImportInput<T> withTime(ToLongFunction<? super T> newTimeSelector) {
    return new ImportInput<>(
        flagName,
        rowType,
        functionName,
        keySelector,
        newTimeSelector,
        importerFactory,
        timeMapName);
  }

  /**
   * Declares that the rows are the entries of this time map. If the function's other inputs are
   * imported without this one, the entries up to the watermark count as expired, not as absent.
   */
  public ImportInput<T> withTimeMap(String stateName) {
    return new ImportInput<>(
        flagName, rowType, functionName, keySelector, timeSelector, importerFactory, stateName);
  }
}
