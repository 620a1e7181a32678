package dev.weir.cli.state;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.weir.api.ImportContext;
import dev.weir.api.ImportInput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.graph.KeyedNode;
import dev.weir.api.state.StateRegistry;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.imports.ImportPlan;
import dev.weir.runtime.task.ExecutionPlan;
import dev.weir.runtime.worker.ImportManifests;
import dev.weir.state.StateEntry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Makes an export the inputs of an import. The entries stay encoded, so a state that only a
 * migration reads is imported too.
 */
record ExportInputs(
    ExportDirectory export, CheckpointManifest exported, CheckpointManifest template) {

  List<ImportPlan.Input<?>> listInputs(ExecutionPlan execution, int shard, int shardCount) {
    List<ImportPlan.Input<?>> inputs = new ArrayList<>();
    for (KeyedNode<?, ?, ?> function : ImportManifests.listFunctions(execution)) {
      String name = function.name();
      if (template.operators().stream().noneMatch(operator -> operator.name().equals(name)))
        continue;
      JobShape.OperatorShape shape = requireNonNull(template.shape().operators().get(name));
      List<Path> files =
          export.listParts(exported).stream()
              .filter(part -> part.functionName().equals(name))
              .map(ExportDirectory.Part::file)
              .toList();
      List<Path> ownFiles =
          IntStream.range(0, files.size())
              .filter(index -> index % shardCount == shard)
              .mapToObj(files::get)
              .toList();
      inputs.add(
          new ImportPlan.Input<>(
              new ImportInput<>(
                  "export",
                  StateEntry.class,
                  name,
                  StateEntry::key,
                  entry -> requireNonNullElse(entry.time(), Long.MIN_VALUE),
                  context -> entry -> importEntry(entry, context),
                  /* timeMapName= */ null),
              new ImportPlan.Target(
                  createEncodedCodec(shape.keySchema()),
                  registry -> declareStates(shape, registry)),
              new ExportSource(ownFiles, new EntryJson(function, shape))));
    }
    return inputs;
  }

  private static void declareStates(JobShape.OperatorShape shape, StateRegistry registry) {
    Map<String, String> mapKeySchemas = shape.collectSchemas().mapKeySchemas();
    shape
        .states()
        .forEach(
            (name, state) -> {
              if (!ImportManifests.isOwnState(name, state)) return;
              Codec<byte[]> codec = createEncodedCodec(state.valueSchema());
              String mapKeySchema = mapKeySchemas.get(name);
              JobShape.Expiry expiry = state.expiry();
              var _ =
                  mapKeySchema != null
                      ? registry.declareMapState(name, createEncodedCodec(mapKeySchema), codec)
                      : expiry != null
                          ? registry.declareTimeMapState(
                              name, codec, Duration.ofMillis(expiry.retentionMillis()))
                          : registry.declareValueState(name, codec);
            });
  }

  private static void importEntry(StateEntry entry, ImportContext context) {
    String name = entry.stateName();
    Long time = entry.time();
    if (name == null) {
      context.registerTimer(requireNonNull(time));
      return;
    }
    byte[] mapKey = entry.mapKey();
    byte[] value = requireNonNull(entry.value());
    if (mapKey != null) context.getMapState(name).putValue(mapKey, value);
    else if (time != null) context.getTimeMapState(name).putValue(time, value);
    else context.getValueState(name).setValue(value);
  }

  /** Returns a codec that writes what a codec with {@code schema} has encoded. */
  private static Codec<byte[]> createEncodedCodec(String schema) {
    return Codecs.createCodec(
        schema,
        (bytes, output) -> output.writeBytes(bytes, 0, bytes.length),
        _ -> {
          throw new UnsupportedOperationException("The import of an export reads no state");
        });
  }
}
