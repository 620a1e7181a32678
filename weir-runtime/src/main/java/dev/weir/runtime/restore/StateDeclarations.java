package dev.weir.runtime.restore;

import dev.weir.api.ConfigurationException;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.graph.KeyedNode;
import dev.weir.api.internal.FunctionWrapper;
import dev.weir.api.internal.OperatorSettings;
import dev.weir.api.internal.operator.GroupEnd;
import dev.weir.api.state.ListState;
import dev.weir.api.state.MapState;
import dev.weir.api.state.OrderedState;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.state.StoredSchemas;
import dev.weir.state.snapshot.StateDescriptor;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The state that one keyed function declares, found by creating the function without a store. */
public final class StateDeclarations implements StateRegistry, OperatorSettings {
  private record Declaration(
      String kind, @Nullable Codec<?> keyCodec, Codec<?> valueCodec, @Nullable Duration retention) {
    String describeType() {
      return kind + ": " + valueCodec.getSchema();
    }

    boolean isTable(String name) {
      return TableUpgrade.isTableState(name, valueCodec.getSchema());
    }
  }

  private final KeyedNode<?, ?, ?> node;
  private final JobShape.@Nullable OperatorShape savedShape;
  private final StoredSchemas savedSchemas;
  private final SortedMap<String, Declaration> declarations = new TreeMap<>();

  /** The saved states that this or an earlier version has dropped. */
  private final Set<String> droppedNames = new TreeSet<>();

  /** The arguments of {@link #dropState}, whether or not they were saved. */
  private final Set<String> requestedDrops = new TreeSet<>();

  private final Map<String, String> settings = new TreeMap<>();
  private boolean processesSavedKeys;
  private boolean hasMigrations;

  private StateDeclarations(KeyedNode<?, ?, ?> node, JobShape.@Nullable OperatorShape savedShape) {
    this.node = savedShape == null ? node : savedShape.adaptKeyCodec(node);
    this.savedShape = savedShape;
    savedSchemas = savedShape == null ? StoredSchemas.NONE : savedShape.collectSchemas();
    droppedNames.addAll(savedSchemas.droppedNames());
  }

  /** {@code saved} is null for a new function. */
  public static StateDeclarations collectDeclarations(
      KeyedNode<?, ?, ?> node, JobShape.@Nullable OperatorShape saved) {
    StateDeclarations collected = new StateDeclarations(node, saved);
    collected.processesSavedKeys =
        FunctionWrapper.processesSavedKeys(node.factory().apply(collected));
    for (Map.Entry<String, Declaration> declaration : collected.declarations.entrySet()) {
      String name = declaration.getKey();
      if (declaration.getValue().isTable(name)) continue;
      if (collected.droppedNames.contains(name) || collected.requestedDrops.contains(name)) {
        throw new ConfigurationException(
            "The function %s declares the state %s, which this or an earlier version drops. Use another state name to start empty."
                .formatted(node.name(), name));
      }
    }
    collected.checkStateIds();
    node.reads().forEach(collected::checkRead);
    return collected;
  }

  /** A read would find a misspelled state empty, and misread one with another codec. */
  private void checkRead(String readName, Function<StateRegistry, ?> factory) {
    StateDeclarations read = new StateDeclarations(node, savedShape);
    var _ = factory.apply(read);
    read.declarations.forEach(
        (name, declaration) -> {
          Declaration expected = declarations.get(name);
          if (expected != null && expected.describeType().equals(declaration.describeType()))
            return;
          throw new ConfigurationException(
              "The read %s declares the state %s as %s, but the function %s %s"
                  .formatted(
                      readName,
                      name,
                      declaration.describeType(),
                      node.name(),
                      expected == null ? "has no such state" : "as " + expected.describeType()));
        });
  }

  /** Omits a state whose declaration cannot read what was saved under its name. */
  public Map<String, StateCodecs> listCodecs() {
    Map<String, StateCodecs> codecsByName = new TreeMap<>();
    declarations.forEach(
        (name, declaration) -> {
          if (savedShape == null || findMismatch(name, declaration, savedShape) == null)
            codecsByName.put(
                name, new StateCodecs(declaration.keyCodec(), declaration.valueCodec()));
        });
    return codecsByName;
  }

  /** Returns whether the function overrides {@link dev.weir.api.KeyedFunction#processSavedKey}. */
  boolean processesSavedKeys() {
    return processesSavedKeys;
  }

  /** Returns whether the function keeps saved state, and all of it is in time maps. */
  boolean hasOnlySavedTimeMaps() {
    return declarations.entrySet().stream()
        .filter(state -> hasSavedState(state.getKey()) && !state.getValue().isTable(state.getKey()))
        .map(state -> state.getValue().kind())
        .distinct()
        .toList()
        .equals(List.of(JobShape.StateShape.TIME_MAP_KIND));
  }

  /** Returns whether the function is one of {@link dev.weir.api.KeyedStream#groupUntil}. */
  boolean expiresGroups() {
    return declarations.values().stream()
        .anyMatch(state -> state.valueCodec().getSchema().contains(GroupEnd.BOUNDED_SCHEMA_PREFIX));
  }

  /** Returns whether the function converts a state of an earlier version. */
  public boolean hasMigrations() {
    return hasMigrations;
  }

  @Override
  public void addKeyMigration(Runnable migration) {
    hasMigrations = true;
  }

  @Override
  public <S, V> TimeMapState<V> migrateTimeMapState(
      String savedName,
      Codec<S> savedCodec,
      Duration retention,
      Function<? super S, ? extends V> converter,
      TimeMapState<V> current) {
    hasMigrations |= hasSavedState(savedName);
    return StateRegistry.super.migrateTimeMapState(
        savedName, savedCodec, retention, converter, current);
  }

  public Map<String, String> getSettings() {
    return settings;
  }

  @Override
  public void addSetting(String name, String value) {
    settings.put(name, value);
  }

  boolean declaresState(String name) {
    return declarations.containsKey(name);
  }

  private void checkStateIds() {
    Map<Integer, String> namesById = new HashMap<>();
    if (savedShape != null)
      savedShape
          .states()
          .keySet()
          .forEach(name -> namesById.put(StateDescriptor.computeId(name), name));
    for (String name : declarations.keySet()) {
      String otherName = namesById.put(StateDescriptor.computeId(name), name);
      if (otherName != null && !otherName.equals(name) && !hasSavedState(name)) {
        throw new ConfigurationException(
            "The state names '%s' and '%s' of the function %s have the same hash. Rename '%s'."
                .formatted(otherName, name, node.name(), name));
      }
    }
  }

  /** {@code expiryFunction} gets the name of a time map and its retention in milliseconds. */
  public JobShape.OperatorShape describeShape(
      BiFunction<String, Long, JobShape.Expiry> expiryFunction) {
    Map<String, JobShape.StateShape> states = new TreeMap<>();
    Map<String, List<String>> earlierSchemas = new TreeMap<>();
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
          List<String> schemas = new ArrayList<>();
          if (savedShape != null) schemas.addAll(savedShape.listValueSchemas(name));
          schemas.remove(declaration.valueCodec().getSchema());
          if (!schemas.isEmpty()) earlierSchemas.put(name, schemas);
        });
    return new JobShape.OperatorShape(
        node.partitioning().keyCodec().getSchema(), states, earlierSchemas, settings);
  }

  /**
   * Throws {@link ConfigurationException} unless the function can read all state that was saved
   * with {@code saved}.
   */
  public void checkCompatibility(JobShape.OperatorShape saved) {
    String keySchema = node.partitioning().keyCodec().getSchema();
    if (!node.partitioning().keyCodec().canReadKeySchema(saved.keySchema())) {
      throw new ConfigurationException(
          "The key of the function %s changed from %s to %s; a key's encoding cannot change"
              .formatted(node.name(), saved.keySchema(), keySchema));
    }
    checkSettings(Objects.requireNonNullElse(saved.settings(), settings));
    saved
        .states()
        .forEach(
            (name, state) -> {
              Declaration declaration = declarations.get(name);
              boolean remainsTable =
                  TableUpgrade.isTableState(name, state.valueSchema())
                      && (declaration == null || declaration.isTable(name));
              if (remainsTable || droppedNames.contains(name)) return;
              if (declaration == null) {
                throw new ConfigurationException(
                    "The function %s no longer declares its saved state %s, which would be lost. To delete it, call dropState(\"%s\") on the StateRegistry, or add --drop-saved %s/%s."
                        .formatted(node.name(), name, name, node.name(), name));
              }
              String mismatch = findMismatch(name, declaration, saved);
              if (mismatch != null) throw new ConfigurationException(mismatch);
            });
  }

  /** Returns why {@code declaration} cannot read the saved state {@code name}, or null. */
  private @Nullable String findMismatch(
      String name, Declaration declaration, JobShape.OperatorShape saved) {
    JobShape.StateShape state = saved.states().get(name);
    if (state == null) return null;
    Codec<?> keyCodec = declaration.keyCodec();
    String savedKeySchema = savedSchemas.mapKeySchemas().get(name);
    boolean isSameKind =
        (keyCodec == null || savedKeySchema == null)
            ? declaration.kind().equals(state.kind())
            : keyCodec.canReadKeySchema(savedKeySchema);
    if (!isSameKind || !declaration.valueCodec().canReadSchema(state.valueSchema())) {
      return "The state %s of the function %s was saved as %s: %s, and cannot be read as %s: %s"
          .formatted(
              name,
              node.name(),
              state.kind(),
              state.valueSchema(),
              declaration.kind(),
              declaration.valueCodec().getSchema());
    }
    for (String schema : saved.listValueSchemas(name)) {
      if (declaration.valueCodec().canReadSchema(schema)) continue;
      return "The state %s of the function %s may still have values that an earlier version saved as %s, which cannot be read as %s. A codec must read every schema that its state has had."
          .formatted(name, node.name(), schema, declaration.valueCodec().getSchema());
    }
    return null;
  }

  private void checkSettings(Map<String, String> savedSettings) {
    savedSettings.forEach(
        (name, savedValue) -> {
          String value = settings.getOrDefault(name, savedValue);
          if (value.equals(savedValue)) return;
          throw new ConfigurationException(
              "The function %s saved its state with %s=%s, and cannot continue with %s. Keep the saved value, or start a new job."
                  .formatted(node.name(), name, savedValue, value));
        });
  }

  @Override
  @SuppressWarnings("unchecked")
  public <V> ValueState<V> declareValueState(String name, Codec<V> codec) {
    return declareState(
        name,
        new Declaration(
            JobShape.StateShape.VALUE_KIND, null, savedSchemas.adaptValueCodec(name, codec), null),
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
    StateDescriptor.checkRetention(name, retention);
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
    String savedSchema = savedSchemas.valueSchemas().get(savedName);
    if (savedSchema == null || TableUpgrade.isTableState(savedName, savedSchema)) return;
    droppedNames.add(savedName);
    if (ListState.INDEX_SCHEMA.equals(savedSchemas.mapKeySchemas().get(savedName)))
      dropState(savedName + ListState.SIZE_SUFFIX);
    if (savedSchema.startsWith(OrderedState.SCHEMA_PREFIX))
      dropState(savedName + OrderedState.PAGES_SUFFIX);
  }

  private <S> S declareState(String name, Declaration declaration, Class<S> type) {
    if (declaration.valueCodec().getSchema() == null)
      throw new ConfigurationException(
          "The function %s declares the state %s with a codec whose getSchema() returns null"
              .formatted(node.name(), name));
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
