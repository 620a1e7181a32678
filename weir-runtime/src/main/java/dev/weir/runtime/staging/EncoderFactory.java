package dev.weir.runtime.staging;

import dev.weir.api.graph.JobGraph;
import dev.weir.api.graph.NamedSink;
import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.Sink;
import dev.weir.runtime.checkpoint.JobShape;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToIntFunction;

/** Creates the encoders with which tasks stage rows. */
public interface EncoderFactory {
  /** A sink's own choice of shards, each of which is staged as {@code splitCount} shards. */
  record Partitioner<T>(ToIntFunction<T> function, int splitCount) {}

  <T> ChunkEncoder<T> createEncoder(OutputSchema<T> stream, long checkpoint);

  default <T> Optional<Partitioner<T>> createPartitioner(OutputSchema<T> stream) {
    return Optional.empty();
  }

  /** Returns the factory for the format that {@code shape} prescribes. */
  static EncoderFactory createFactory(JobGraph graph, JobShape shape) {
    Map<String, Sink> sinksByStream = new HashMap<>();
    for (NamedSink output : graph.listSinks(List.of())) {
      Sink sink = output.withBindings(shape.getOutput().bindings()).sink();
      output.streams().forEach(stream -> sinksByStream.put(stream.name(), sink));
    }
    boolean combinesCheckpoints = shape.getOutput().combinesCheckpoints();
    return new EncoderFactory() {
      @Override
      public <T> ChunkEncoder<T> createEncoder(OutputSchema<T> stream, long checkpoint) {
        Sink sink = Objects.requireNonNull(sinksByStream.get(stream.name()));
        if (!combinesCheckpoints) return sink.createEncoder(stream, checkpoint);
        return new RowChunkEncoder<>(
            new UpsertCodec<>(stream),
            sink.acceptsAllValues() ? null : sink.createEncoder(stream, checkpoint));
      }

      @Override
      public <T> Optional<Partitioner<T>> createPartitioner(OutputSchema<T> stream) {
        return Objects.requireNonNull(sinksByStream.get(stream.name()))
            .createPartitioner(
                stream, Objects.requireNonNull(shape.shardCounts().get(stream.name())))
            .map(function -> new Partitioner<>(function, shape.countShardSplits(stream.name())));
      }
    };
  }
}
