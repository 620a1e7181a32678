package dev.weir.state.store;

import dev.weir.api.ConfigurationException;
import dev.weir.api.codec.Codec;
import dev.weir.state.snapshot.StateDescriptor;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Matches declarations with saved state by name. Saved state that is not declared is kept. */
final class StateCatalog {
  private final SortedMap<String, StateDescriptor> states = new TreeMap<>();
  private final Set<String> declaredNames = new HashSet<>();
  private final Set<String> savedNames;
  private final Set<String> droppedNames;

  StateCatalog(List<StateDescriptor> savedStates, Set<String> droppedNames) {
    this.droppedNames = droppedNames;
    for (StateDescriptor state : savedStates) {
      states.merge(state.name(), state, StateDescriptor::mergeWith);
    }
    savedNames = Set.copyOf(states.keySet());
  }

  boolean hasSavedState(String name) {
    return savedNames.contains(name) && !droppedNames.contains(name);
  }

  StateDescriptor declareState(
      String name,
      StateDescriptor.Kind kind,
      @Nullable Codec<?> keyCodec,
      Codec<?> valueCodec,
      long retentionMillis) {
    if (!declaredNames.add(name)) {
      throw new ConfigurationException("The state '%s' is declared twice".formatted(name));
    }
    StateDescriptor declared =
        new StateDescriptor(
            name,
            kind,
            keyCodec == null ? "" : keyCodec.getSchema(),
            List.of(valueCodec.getSchema()),
            retentionMillis,
            StateDescriptor.NOT_EXPIRED);
    for (StateDescriptor other : states.values()) {
      if (other.name().equals(name)) {
        checkCompatibility(declared, other, keyCodec, valueCodec);
      } else if (other.getId() == declared.getId()) {
        throw new ConfigurationException(
            "The state names '%s' and '%s' have the same hash. Rename '%s'."
                .formatted(other.name(), name, name));
      }
    }
    return states.merge(name, declared, (saved, _) -> declared.mergeWith(saved));
  }

  private static void checkCompatibility(
      StateDescriptor declared,
      StateDescriptor saved,
      @Nullable Codec<?> keyCodec,
      Codec<?> valueCodec) {
    if (saved.kind() != declared.kind()) {
      throw createMismatch(declared, "kind", saved.kind().name(), declared.kind().name());
    }
    if (keyCodec != null && !keyCodec.canReadKeySchema(saved.keySchema())) {
      throw createMismatch(declared, "map key schema", saved.keySchema(), declared.keySchema());
    }
    for (String schema : saved.valueSchemas()) {
      if (!valueCodec.canReadSchema(schema)) {
        throw createMismatch(declared, "value schema", schema, valueCodec.getSchema());
      }
    }
  }

  private static ConfigurationException createMismatch(
      StateDescriptor state, String property, String saved, String declared) {
    return new ConfigurationException(
        ("The state '%s' was saved with the %s '%s', which the declared '%s' cannot read. Restore"
                + " the previous declaration, or use another state name to start empty.")
            .formatted(state.name(), property, saved, declared));
  }

  /** Advances the retention of all time maps, and returns all states. */
  List<StateDescriptor> applyWatermark(long watermark) {
    states.replaceAll((_, state) -> state.applyWatermark(watermark));
    return listStates();
  }

  List<StateDescriptor> listStates() {
    return List.copyOf(states.values());
  }

  long getExpiredTime(String name) {
    return Objects.requireNonNull(states.get(name)).expiredTime();
  }
}
