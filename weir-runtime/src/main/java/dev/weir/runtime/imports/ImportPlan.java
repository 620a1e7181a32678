package dev.weir.runtime.imports;

import dev.weir.api.ConfigurationException;
import dev.weir.api.ImportInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.graph.KeyedNode;
import dev.weir.api.graph.Node;
import dev.weir.api.source.Source;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.task.ExecutionPlan;
import dev.weir.state.KeyedStore;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What an import builds. All of its processes must agree on everything but the sources.
 *
 * @param jarObject the name that the job's jar has by its content, or null for a built-in job
 * @param watermark {@link Long#MIN_VALUE} if there is none
 * @param parallelism the number of key ranges of each function
 */
public record ImportPlan(
    ExecutionPlan execution,
    JobShape shape,
    @Nullable String jarObject,
    List<Input<?>> inputs,
    long watermark,
    int parallelism,
    int shardCount) {

  /** {@code source} is null if this process was given none. */
  public record Input<T>(ImportInput<T> definition, @Nullable Source<T> source) {}

  public ImportPlan {
    for (Input<?> input : inputs) {
      Source<?> source = input.source();
      if (source != null && !source.isBounded())
        throw new ConfigurationException(
            "--%s=%s has no end"
                .formatted(input.definition().flagName(), source.describeLocation()));
      var _ = findFunction(execution, input.definition().functionName());
    }
  }

  private static KeyedNode<?, ?, ?> findFunction(ExecutionPlan execution, String name) {
    for (Node node : execution.getGraph().nodes()) {
      if (node instanceof KeyedNode<?, ?, ?> keyed && node.name().equals(name)) return keyed;
    }
    throw new ConfigurationException(
        "An import input names the function %s, but the job has no such keyed function"
            .formatted(name));
  }

  KeyedNode<?, ?, ?> getFunction(String name) {
    return findFunction(execution, name);
  }

  List<String> listFunctionNames() {
    return inputs.stream().map(input -> input.definition().functionName()).distinct().toList();
  }

  @SuppressWarnings("unchecked") // appendKey reports a key of another type.
  Codec<Object> getKeyCodec(String functionName) {
    return (Codec<Object>) getFunction(functionName).partitioning().keyCodec();
  }

  /** Appends the key of {@code row} to {@code output}, and returns its length. */
  static <T> int appendKey(
      ImportInput<T> input, Codec<Object> keyCodec, T row, ByteArrayOutput output) {
    Object key = Objects.requireNonNull(input.keySelector().apply(row), "The row's key is null");
    int start = output.getLength();
    try {
      keyCodec.writeValue(key, output);
    } catch (ClassCastException exception) {
      throw new ConfigurationException(
          "The key selector of --%s returns a %s, but the function %s has keys of the type %s"
              .formatted(
                  input.flagName(),
                  key.getClass().getName(),
                  input.functionName(),
                  keyCodec.getSchema()),
          exception);
    }
    int length = output.getLength() - start;
    if (length <= KeyedStore.MAX_KEY_BYTES) return length;
    throw new IllegalArgumentException(
        "the key has %d bytes, and the limit is %d".formatted(length, KeyedStore.MAX_KEY_BYTES));
  }

  /** Identifies all on which a stored result depends, except for the rows. */
  String computeDigest() {
    return ImportObjects.computeDigest(
        shape.jobType(),
        shape.parameters(),
        shape.operators(),
        String.valueOf(jarObject),
        inputs.stream()
            .map(Input::definition)
            .map(input -> List.of(input.flagName(), input.rowCodec().getSchema()))
            .toList(),
        watermark,
        parallelism,
        shardCount);
  }
}
