package dev.weir.api;

import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.graph.Partitioning;
import dev.weir.api.internal.FunctionWrapper;

/** A record of either input of a {@link TwoInputFunction}, so that both fit in one stream. */
sealed interface TaggedRecord<A, B> {
  /** A record of the first input. */
  record First<A, B>(A value) implements TaggedRecord<A, B> {}

  /** A record of the second input. */
  record Second<A, B>(B value) implements TaggedRecord<A, B> {}

  static <K, A, B> Partitioning<K, TaggedRecord<A, B>> mergePartitionings(
      Partitioning<K, A> first, Partitioning<K, B> second) {
    return new Partitioning<K, TaggedRecord<A, B>>(
        record ->
            switch (record) {
              case First<A, B>(A value) -> first.keySelector().apply(value);
              case Second<A, B>(B value) -> second.keySelector().apply(value);
            },
        first.keyCodec(),
        createCodec(first.recordCodec(), second.recordCodec()));
  }

  private static <A, B> Codec<TaggedRecord<A, B>> createCodec(Codec<A> first, Codec<B> second) {
    return Codecs.createCodec(
        "either<%s|%s>".formatted(first.getSchema(), second.getSchema()),
        (record, output) -> {
          output.writeByte(record instanceof First ? 0 : 1);
          switch (record) {
            case First<A, B>(A value) -> first.writeValue(value, output);
            case Second<A, B>(B value) -> second.writeValue(value, output);
          }
        },
        input ->
            input.readByte() == 0
                ? new First<>(first.readValue(input))
                : new Second<>(second.readValue(input)));
  }

  static <K, A, B, R> KeyedFunction<K, TaggedRecord<A, B>, R> adaptFunction(
      TwoInputFunction<K, A, B, R> function) {
    class Adapter implements KeyedFunction<K, TaggedRecord<A, B>, R>, FunctionWrapper {
      @Override
      public void processRecord(TaggedRecord<A, B> record, KeyedContext<K, R> context) {
        switch (record) {
          case First<A, B>(A value) -> function.processFirst(value, context);
          case Second<A, B>(B value) -> function.processSecond(value, context);
        }
      }

      @Override
      public void processTimer(long timestamp, KeyedContext<K, R> context) {
        function.processTimer(timestamp, context);
      }

      @Override
      public void processCheckpoint(KeyedContext<K, R> context) {
        function.processCheckpoint(context);
      }

      @Override
      public void processSavedKey(KeyedContext<K, R> context) {
        function.processSavedKey(context);
      }

      @Override
      public void processErasure(KeyedContext<K, R> context) {
        function.processErasure(context);
      }

      @Override
      public Object getDelegate() {
        return function;
      }

      @Override
      public boolean isCheckpointCallbackReadOnly() {
        return function.isCheckpointCallbackReadOnly();
      }
    }
    return new Adapter();
  }
}
