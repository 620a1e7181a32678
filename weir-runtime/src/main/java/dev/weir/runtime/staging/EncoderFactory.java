package dev.weir.runtime.staging;

import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.Sinks;
import dev.weir.runtime.checkpoint.OutputShape;

/** Creates the encoders with which tasks stage rows. */
public interface EncoderFactory {
  <T> ChunkEncoder<T> createEncoder(OutputSchema<T> stream, long checkpoint);

  /** Returns the factory for the format that {@code shape} prescribes. */
  static EncoderFactory createFactory(Sinks sinks, OutputShape shape) {
    return new EncoderFactory() {
      @Override
      public <T> ChunkEncoder<T> createEncoder(OutputSchema<T> stream, long checkpoint) {
        Sink sink = sinks.getSink(stream.name());
        if (!shape.combinesCheckpoints()) return sink.createEncoder(stream, checkpoint);
        return new RowChunkEncoder<>(
            new UpsertCodec<>(stream),
            sink.acceptsAllValues() ? null : sink.createEncoder(stream, checkpoint));
      }
    };
  }
}
