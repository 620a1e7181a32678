package dev.weir.runtime.task;

import dev.weir.api.AggregateFunction;
import dev.weir.api.codec.Codec;
import dev.weir.api.internal.ClassCopies;
import dev.weir.api.internal.IterationGuard;
import dev.weir.api.internal.SortableMapState;
import dev.weir.api.state.AggregatingState;
import dev.weir.api.state.KeyEncoding;
import dev.weir.api.state.ListState;
import dev.weir.api.state.MapState;
import dev.weir.api.state.OrderedState;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Declares states that record their exceptions in the task's {@link FailureLatch}. */
record LatchedStateRegistry(StateRegistry store, FailureLatch latch) implements StateRegistry {
  private static final ClassValue<MethodHandle> VALUE_STATE_COPIES =
      ClassCopies.createCopyCache(MethodHandles.lookup(), LatchedValueState.class);

  @Override
  public <V> ValueState<V> declareValueState(String name, Codec<V> codec) {
    ValueState<V> state = store.declareValueState(name, codec);
    return ClassCopies.createInstance(VALUE_STATE_COPIES.get(state.getClass()), state, latch);
  }

  @Override
  public <K, V> MapState<K, V> declareMapState(
      String name, Codec<K> keyCodec, Codec<V> valueCodec) {
    return new LatchedMap<>(
        store.declareMapState(name, keyCodec, valueCodec),
        latch,
        new IterationGuard(name, "forEachEntry"));
  }

  @Override
  public <V> TimeMapState<V> declareTimeMapState(String name, Codec<V> codec, Duration retention) {
    return new LatchedTimeMap<>(store.declareTimeMapState(name, codec, retention), latch);
  }

  @Override
  public <V> ListState<V> declareListState(String name, Codec<V> codec) {
    return new LatchedList<>(StateRegistry.super.declareListState(name, codec), latch);
  }

  @Override
  public <K, V> OrderedState<K, V> declareOrderedState(
      String name, KeyEncoding<K> keyEncoding, Codec<V> valueCodec) {
    return new LatchedOrderedState<>(
        StateRegistry.super.declareOrderedState(name, keyEncoding, valueCodec), latch);
  }

  @Override
  public <S, V> TimeMapState<V> migrateTimeMapState(
      String savedName,
      Codec<S> savedCodec,
      Duration retention,
      Function<? super S, ? extends V> converter,
      TimeMapState<V> current) {
    return StateRegistry.super.<S, V>migrateTimeMapState(
        savedName,
        savedCodec,
        retention,
        saved -> latch.computeResult(() -> converter.apply(saved)),
        current);
  }

  @Override
  public <T, A> AggregatingState<T, A> declareAggregatingState(
      String name, AggregateFunction<? super T, A> function) {
    return StateRegistry.super.declareAggregatingState(
        name, new LatchedAggregate<T, A>(function, latch));
  }

  @Override
  public void dropState(String savedName) {
    store.dropState(savedName);
  }

  @Override
  public boolean hasSavedState(String name) {
    return store.hasSavedState(name);
  }

  @Override
  public void addKeyMigration(Runnable migration) {
    store.addKeyMigration(migration);
  }

  /** A function that throws may have changed the stored accumulator in part. */
  private record LatchedAggregate<T, A>(
      AggregateFunction<? super T, A> function, FailureLatch latch)
      implements AggregateFunction<T, A> {
    @Override
    public A createAccumulator() {
      return latch.computeResult(function::createAccumulator);
    }

    @Override
    public A addRecord(A accumulator, T record) {
      return latch.computeResult(() -> function.addRecord(accumulator, record));
    }

    @Override
    public A mergeAccumulators(A first, A second) {
      return latch.computeResult(() -> function.mergeAccumulators(first, second));
    }

    @Override
    public Codec<A> getAccumulatorCodec() {
      return function.getAccumulatorCodec();
    }
  }

  private record LatchedList<V>(ListState<V> state, FailureLatch latch) implements ListState<V> {
    @Override
    public void addValue(V value) {
      latch.runCall(() -> state.addValue(value));
    }

    @Override
    public long getSize() {
      return latch.computeResult(state::getSize);
    }

    @Override
    public void forEachValue(Consumer<? super V> action) {
      latch.runCall(
          () -> state.forEachValue(value -> latch.runVisitor(() -> action.accept(value))));
    }

    @Override
    public void clearValues() {
      latch.runCall(state::clearValues);
    }
  }

  private record LatchedTimeMap<V>(TimeMapState<V> state, FailureLatch latch)
      implements TimeMapState<V> {
    @Override
    public @Nullable V getValue(long time) {
      return latch.computeResult(() -> state.getValue(time));
    }

    @Override
    public void putValue(long time, V value) {
      latch.runCall(() -> state.putValue(time, value));
    }

    @Override
    public void removeValue(long time) {
      latch.runCall(() -> state.removeValue(time));
    }

    @Override
    public void prefetchValue(long time) {
      latch.runCall(() -> state.prefetchValue(time));
    }

    @Override
    public boolean hasExpired(long time) {
      return state.hasExpired(time);
    }

    @Override
    public long getMinTime() {
      return state.getMinTime();
    }
  }

  private record LatchedMap<K, V>(MapState<K, V> state, FailureLatch latch, IterationGuard guard)
      implements SortableMapState<K, V> {
    @Override
    public @Nullable V getValue(K key) {
      return latch.computeResult(() -> state.getValue(key));
    }

    @Override
    public void putValue(K key, V value) {
      latch.runCall(guard::checkChangeAllowed);
      latch.runCall(() -> state.putValue(key, value));
    }

    @Override
    public void removeValue(K key) {
      latch.runCall(guard::checkChangeAllowed);
      latch.runCall(() -> state.removeValue(key));
    }

    @Override
    public void clearEntries() {
      latch.runCall(guard::checkChangeAllowed);
      latch.runCall(state::clearEntries);
    }

    @Override
    public void prefetchValue(K key) {
      latch.runCall(() -> state.prefetchValue(key));
    }

    @Override
    public void forEachEntry(BiConsumer<? super K, ? super V> action) {
      latch.runCall(
          () ->
              guard.runIteration(
                  () ->
                      state.forEachEntry(
                          (key, value) -> latch.runVisitor(() -> action.accept(key, value)))));
    }

    @Override
    public long visitLeadingValues(
        ToLongFunction<? super K> indexFunction, Consumer<? super V> action) {
      if (!(state instanceof SortableMapState<K, V> sortable)) return 0;
      return latch.computeResult(
          () ->
              sortable.visitLeadingValues(
                  indexFunction, value -> latch.runVisitor(() -> action.accept(value))));
    }
  }
}
