package dev.weir.runtime.imports;

import dev.weir.api.ConfigurationException;
import dev.weir.api.Connectors;
import dev.weir.api.ImportInput;
import dev.weir.api.JobArguments;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.graph.KeyedNode;
import dev.weir.api.source.Source;
import dev.weir.api.state.StateRegistry;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.imports.ImportObjects.PartitionRows;
import dev.weir.runtime.task.ExecutionPlan;
import dev.weir.runtime.worker.ImportManifests;
import dev.weir.state.KeyedStore;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What an import builds. All of its processes must agree on everything but the sources.
 *
 * @param template the manifest without state; see {@link ImportManifests}
 * @param jarObject the name that the job's jar has by its content, or null for a built-in job
 * @param parallelism the number of key ranges of each function
 */
public record ImportPlan(
    CheckpointManifest template,
    @Nullable String jarObject,
    List<Input<?>> inputs,
    int parallelism,
    int shardCount) {

  /** A keyed function, whose {@code declarer} declares its states. */
  public record Target(Codec<?> keyCodec, Consumer<StateRegistry> declarer) {
    @SuppressWarnings("unchecked") // appendKey reports a key of another type.
    Codec<Object> getKeyCodec() {
      return (Codec<Object>) keyCodec;
    }
  }

  /** {@code source} is null if this process was given none. */
  public record Input<T extends Record>(
      ImportInput<T> definition, Target target, @Nullable Source<T> source) {
    public Input {
      if (source != null && !source.isBounded())
        throw new ConfigurationException(
            "--%s=%s has no end".formatted(definition.flagName(), source.describeLocation()));
    }

    /** Binds one of a job's inputs to its function, and to the source that its flag names. */
    public static <T extends Record> Input<T> bindInput(
        ImportInput<T> input, ExecutionPlan execution, JobArguments arguments) {
      KeyedNode<?, ?, ?> function =
          ImportManifests.listFunctions(execution).stream()
              .filter(node -> node.name().equals(input.functionName()))
              .findFirst()
              .orElseThrow(
                  () ->
                      new ConfigurationException(
                          "The import input %s names the function %s, but the job has no such keyed function"
                              .formatted(input.flagName(), input.functionName())));
      return new Input<>(
          input,
          new Target(
              function.partitioning().keyCodec(),
              registry -> {
                var _ = function.factory().apply(registry);
              }),
          arguments.findSetting(input.flagName()).isEmpty()
              ? null
              : Connectors.createSource(arguments, input.flagName(), input.rowType()));
    }
  }

  List<String> listFunctionNames() {
    return inputs.stream().map(input -> input.definition().functionName()).distinct().toList();
  }

  long getWatermark(String functionName) {
    return template.operators().stream()
        .filter(operator -> operator.name().equals(functionName))
        .findFirst()
        .orElseThrow()
        .watermark();
  }

  /** {@code partitions} are those of the function's inputs in all shards. */
  Set<String> listOmittedTimeMaps(String functionName, List<PartitionRows> partitions) {
    Set<String> names = new TreeSet<>();
    if (partitions.isEmpty()) return names;
    for (Input<?> input : inputs) {
      String name = input.definition().timeMapName();
      if (name != null && input.definition().functionName().equals(functionName)) names.add(name);
    }
    for (PartitionRows partition : partitions) {
      String name = inputs.get(partition.inputIndex()).definition().timeMapName();
      if (name != null) names.remove(name);
    }
    return names;
  }

  /** Appends the key of {@code row} to {@code output}, and returns its length. */
  static <T extends Record> int appendKey(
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
        template.shape().jobType(),
        template.shape().parameters(),
        template.shape().operators(),
        template.sources(),
        template.operators(),
        String.valueOf(jarObject),
        inputs.stream()
            .map(Input::definition)
            .map(
                input ->
                    List.of(input.flagName(), Codecs.forCompactRecord(input.rowType()).getSchema()))
            .toList(),
        parallelism,
        shardCount);
  }
}
