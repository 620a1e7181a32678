package dev.weir.api.state;

import dev.weir.api.AggregateFunction;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Declares the state of one keyed function, while the function is created. Names are unique within
 * it.
 */
public interface StateRegistry {
  <V> ValueState<V> declareValueState(String name, Codec<V> codec);

  <K, V> MapState<K, V> declareMapState(String name, Codec<K> keyCodec, Codec<V> valueCodec);

  /**
   * Declares a map whose entry for {@code time} expires when {@code time + retention <= job
   * watermark}, and never with the duration of {@link java.time.temporal.ChronoUnit#FOREVER}. An
   * upgrade that raises {@code retention} is refused, unless the sources have {@link
   * dev.weir.api.source.EventTime#withRetention}.
   */
  <V> TimeMapState<V> declareTimeMapState(String name, Codec<V> codec, Duration retention);

  /** Declares a list. It also uses the name {@code name + ".size"}. */
  default <V> ListState<V> declareListState(String name, Codec<V> codec) {
    return new IndexedListState<>(this, name, codec);
  }

  /** Declares a sorted map. It also uses the name {@code name + ".pages"}. */
  default <K, V> OrderedState<K, V> declareOrderedState(
      String name, KeyEncoding<K> keyEncoding, Codec<V> valueCodec) {
    return new PagedOrderedState<>(this, name, keyEncoding, valueCodec);
  }

  default <T, A> AggregatingState<T, A> declareAggregatingState(
      String name, AggregateFunction<? super T, A> function) {
    return new AggregatingState<>(
        declareValueState(name, function.getAccumulatorCodec()), function);
  }

  /**
   * Moves the value state {@code savedName} of an earlier version of the job into other states.
   * Before the first record or timer of each key that has such a value, the value is removed and
   * passed to {@code migration}, which may read and write the key's states. It does nothing in a
   * job that never had that state.
   */
  default <S> void migrateValueState(
      String savedName, Codec<S> savedCodec, Consumer<? super S> migration) {
    if (!hasSavedState(savedName)) return;
    ValueState<S> saved = declareValueState(savedName, savedCodec);
    addKeyMigration(
        () -> {
          S value = saved.getValue();
          if (value == null) return;
          saved.clearValue();
          migration.accept(value);
        });
  }

  /**
   * Returns {@code current} with the entries of the time map {@code savedName} of an earlier
   * version of the job behind its own. Those are converted at each read, and expire after {@code
   * retention}. It returns {@code current} itself in a job that never had that state.
   */
  default <S, V> TimeMapState<V> migrateTimeMapState(
      String savedName,
      Codec<S> savedCodec,
      Duration retention,
      Function<? super S, ? extends V> converter,
      TimeMapState<V> current) {
    if (!hasSavedState(savedName)) return current;
    return new MigratedTimeMapState<>(
        current, declareTimeMapState(savedName, savedCodec, retention), converter);
  }

  /**
   * Deletes the state {@code savedName} of an earlier version of the job, for all keys. Its storage
   * is reclaimed in the background, and its name cannot be declared again. It does nothing in a job
   * that never had that state, and later versions of the job may omit the call.
   */
  default void dropState(String savedName) {}

  /**
   * Returns whether the job resumes from a version that declared the state {@code name}. It may be
   * false in a task that has no saved data.
   */
  default boolean hasSavedState(String name) {
    return false;
  }

  /**
   * Runs {@code migration} before each record, timer and saved key, with its key selected. It may
   * read and write the key's states, and must do nothing for a key that it has migrated.
   */
  default void addKeyMigration(Runnable migration) {}

  /** Declares a value with the codec of {@link Codecs#forClass}. */
  default <V> ValueState<V> declareValueState(String name, Class<V> type) {
    return declareValueState(name, Codecs.forClass(type));
  }

  /** Declares a map with the codecs of {@link Codecs#forClass}. */
  default <K, V> MapState<K, V> declareMapState(String name, Class<K> keyType, Class<V> valueType) {
    return declareMapState(name, Codecs.forClass(keyType), Codecs.forClass(valueType));
  }

  /** Declares a sorted map with {@link KeyEncoding#forClass} and {@link Codecs#forClass}. */
  default <K, V> OrderedState<K, V> declareOrderedState(
      String name, Class<K> keyType, Class<V> valueType) {
    return declareOrderedState(name, KeyEncoding.forClass(keyType), Codecs.forClass(valueType));
  }

  /** Declares a list with the codec of {@link Codecs#forClass}. */
  default <V> ListState<V> declareListState(String name, Class<V> type) {
    return declareListState(name, Codecs.forClass(type));
  }
}
