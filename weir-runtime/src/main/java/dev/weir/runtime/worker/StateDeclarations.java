package dev.weir.runtime.worker;

import dev.weir.api.ConfigurationException;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.graph.KeyedNode;
import dev.weir.api.state.ListState;
import dev.weir.api.state.MapState;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.state.StoredSchemas;
import dev.weir.state.snapshot.StateDescriptor;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The state that one keyed function declares, found by creating the function without a store. */
final class StateDeclarations implements StateRegistry {
  private record Declaration(
      String kind,
      @Nullable Codec<?> keyCodec,
      Codec<?> valueCodec,
      @Nullable Duration retention) {}

  private final KeyedNode<?, ?, ?> node;
  private final StoredSchemas savedSchemas;
  private final SortedMap<String, Declaration> declarations = new TreeMap<>();

  /** The saved states that this or an earlier version has dropped. */
  private final Set<String> droppedNames = new TreeSet<>();

  /** The arguments of {@link #dropState}, whether or not they were saved. */
  private final Set<String> requestedDrops = new TreeSet<>();

  private StateDeclarations(KeyedNode<?, ?, ?> node, StoredSchemas savedSchemas) {
    this.node = node;
    this.savedSchemas = savedSchemas;
    droppedNames.addAll(savedSchemas.droppedNames());
  }

  /** {@code saved} is null for a new job. */
  static StateDeclarations collectDeclarations(KeyedNode<?, ?, ?> node, @Nullable JobShape saved) {
    JobShape.OperatorShape operator = saved == null ? null : saved.operators().get(node.name());
    StateDeclarations collected =
        operator == null
            ? new StateDeclarations(node, StoredSchemas.NONE)
            : new StateDeclarations(operator.adaptKeyCodec(node), operator.collectSchemas());
    var _ = node.factory().apply(collected);
    for (String name : collected.declarations.keySet()) {
      if (TableUpgrade.isTableState(name)) continue;
      if (collected.droppedNames.contains(name) || collected.requestedDrops.contains(name)) {
        throw new ConfigurationException(
            "The function %s declares the state %s, which this or an earlier version drops. Use another state name to start empty."
                .formatted(node.name(), name));
      }
    }
    return collected;
  }

  /** {@code expiryFunction} gets the name of a time map and its retention in milliseconds. */
  JobShape.OperatorShape describeShape(BiFunction<String, Long, JobShape.Expiry> expiryFunction) {
    Map<String, JobShape.StateShape> states = new TreeMap<>();
    droppedNames.forEach(name -> states.put(name, JobShape.StateShape.DROPPED));
    declarations.forEach(
        (name, declaration) -> {
          Duration retention = declaration.retention();
          JobShape.Expiry expiry =
              retention == null
                  ? null
                  : expiryFunction.apply(name, StateDescriptor.convertRetention(retention));
          states.put(
              name,
              new JobShape.StateShape(
                  declaration.kind(), declaration.valueCodec().getSchema(), expiry));
        });
    return new JobShape.OperatorShape(node.partitioning().keyCodec().getSchema(), states);
  }

  /**
   * Throws {@link ConfigurationException} unless the function can read all state that was saved
   * with {@code saved}.
   */
  void checkCompatibility(JobShape.OperatorShape saved) {
    String keySchema = node.partitioning().keyCodec().getSchema();
    if (!node.partitioning().keyCodec().canReadKeySchema(saved.keySchema())) {
      throw new ConfigurationException(
          "The key of the function %s changed from %s to %s; a key's encoding cannot change"
              .formatted(node.name(), saved.keySchema(), keySchema));
    }
    saved
        .states()
        .forEach(
            (name, state) -> {
              if (TableUpgrade.isTableState(name) || droppedNames.contains(name)) return;
              Declaration declaration = declarations.get(name);
              if (declaration == null) {
                throw new ConfigurationException(
                    "The function %s no longer declares its saved state %s, which would be lost. To delete it, call dropState(\"%s\") on the StateRegistry."
                        .formatted(node.name(), name, name));
              }
              Codec<?> keyCodec = declaration.keyCodec();
              String savedKeySchema = savedSchemas.mapKeySchemas().get(name);
              boolean isSameKind =
                  (keyCodec == null || savedKeySchema == null)
                      ? declaration.kind().equals(state.kind())
                      : keyCodec.canReadKeySchema(savedKeySchema);
              if (!isSameKind || !declaration.valueCodec().canReadSchema(state.valueSchema())) {
                throw new ConfigurationException(
                    "The state %s of the function %s was saved as %s: %s, and cannot be read as %s: %s"
                        .formatted(
                            name,
                            node.name(),
                            state.kind(),
                            state.valueSchema(),
                            declaration.kind(),
                            declaration.valueCodec().getSchema()));
              }
            });
  }

  @Override
  @SuppressWarnings("unchecked")
  public <V> ValueState<V> declareValueState(String name, Codec<V> codec) {
    return declareState(
        name,
        new Declaration("value", null, savedSchemas.adaptValueCodec(name, codec), null),
        ValueState.class);
  }

  @Override
  @SuppressWarnings("unchecked")
  public <K, V> MapState<K, V> declareMapState(
      String name, Codec<K> keyCodec, Codec<V> valueCodec) {
    Codecs.checkKeyCodec(keyCodec);
    Codec<K> storedKeyCodec = savedSchemas.adaptMapKeyCodec(name, keyCodec);
    return declareState(
        name,
        new Declaration(
            JobShape.StateShape.MAP_KIND_PREFIX + storedKeyCodec.getSchema(),
            storedKeyCodec,
            savedSchemas.adaptValueCodec(name, valueCodec),
            null),
        MapState.class);
  }

  @Override
  @SuppressWarnings("unchecked")
  public <V> TimeMapState<V> declareTimeMapState(String name, Codec<V> codec, Duration retention) {
    return declareState(
        name,
        new Declaration(
            JobShape.StateShape.TIME_MAP_KIND,
            null,
            savedSchemas.adaptValueCodec(name, codec),
            retention),
        TimeMapState.class);
  }

  @Override
  public boolean hasSavedState(String name) {
    return savedSchemas.valueSchemas().containsKey(name);
  }

  @Override
  public void dropState(String savedName) {
    requestedDrops.add(savedName);
    if (!hasSavedState(savedName) || TableUpgrade.isTableState(savedName)) return;
    droppedNames.add(savedName);
    if (ListState.INDEX_SCHEMA.equals(savedSchemas.mapKeySchemas().get(savedName)))
      dropState(savedName + ListState.SIZE_SUFFIX);
  }

  private <S> S declareState(String name, Declaration declaration, Class<S> type) {
    if (declarations.put(name, declaration) != null) {
      throw new ConfigurationException(
          "The function %s declares the state %s twice".formatted(node.name(), name));
    }
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, _, _) -> {
              throw new ConfigurationException(
                  "The function %s uses the state %s while it is created, when there is no key"
                      .formatted(node.name(), name));
            }));
  }
}
