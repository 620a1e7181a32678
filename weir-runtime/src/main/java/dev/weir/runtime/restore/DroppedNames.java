package dev.weir.runtime.restore;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What one command gives up: a saved source or function, a {@code FUNCTION/STATE}, the unpublished
 * rows of a {@code sink:NAME}, the earlier rows of an upsert {@code stream:NAME}, or the saved
 * value of a {@code flag:NAME}, or {@link #OTHER_COPIES}.
 */
public record DroppedNames(Set<String> names) {
  public static final String SINK_PREFIX = "sink:";
  public static final String STREAM_PREFIX = "stream:";
  public static final String FLAG_PREFIX = "flag:";

  /** Declares that no copy of the job's metadata runs, which ends the wait of a cold start. */
  public static final String OTHER_COPIES = "copy:others";

  /** The one flag of a command, and not of its job, that can be unset. */
  public static final String JAR_FLAG = "jar";

  /** A source and a function may have one name, so each kind is compared separately. */
  private static final List<Function<CheckpointManifest, Stream<String>>> NAME_KINDS =
      List.of(
          manifest -> manifest.sources().stream().map(SourceSnapshot::name),
          manifest -> manifest.shape().operators().keySet().stream(),
          manifest -> streamStates(manifest.shape()),
          manifest ->
              manifest.shape().getOutput().listSinkNames().stream().map(SINK_PREFIX::concat));

  public DroppedNames {
    names = Collections.unmodifiableSet(new TreeSet<>(names));
  }

  public DroppedNames(Collection<String> names) {
    this(Set.copyOf(names));
  }

  public boolean hasName(String name) {
    return names.contains(name);
  }

  public boolean hasSink(String sinkName) {
    return hasName(SINK_PREFIX + sinkName);
  }

  boolean hasStream(String streamName) {
    return hasName(STREAM_PREFIX + streamName);
  }

  boolean hasFlag(String flagName) {
    return hasName(FLAG_PREFIX + flagName);
  }

  /** Returns whether a name is that of a source, function, state or sink. */
  public boolean mayDropState() {
    return names.stream()
        .anyMatch(name -> !name.startsWith(FLAG_PREFIX) && !name.startsWith(STREAM_PREFIX));
  }

  /** Returns whether {@code manifest} has one of the sources, functions, states or sinks. */
  public boolean namesStateOf(CheckpointManifest manifest) {
    return NAME_KINDS.stream().flatMap(kind -> kind.apply(manifest)).anyMatch(this::hasName);
  }

  /**
   * Adds what the version of {@code restorePoint} may have given up when it was admitted to {@code
   * saved}, so that another preparation of that version need not repeat it.
   */
  public DroppedNames withAdmitted(CheckpointManifest saved, CheckpointManifest restorePoint) {
    Set<String> result = new TreeSet<>(names);
    for (Function<CheckpointManifest, Stream<String>> kind : NAME_KINDS) {
      List<String> keptNames = kind.apply(restorePoint).toList();
      kind.apply(saved).filter(name -> !keptNames.contains(name)).forEach(result::add);
    }
    restorePoint.shape().streamColumns().keySet().forEach(name -> result.add(STREAM_PREFIX + name));
    return new DroppedNames(result);
  }

  private static Stream<String> streamStates(JobShape shape) {
    return shape.operators().entrySet().stream()
        .flatMap(
            function ->
                function.getValue().collectSchemas().valueSchemas().keySet().stream()
                    .map(state -> function.getKey() + "/" + state));
  }
}
