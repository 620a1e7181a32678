package dev.weir.state;

import dev.weir.api.codec.Codec;
import java.util.Map;
import java.util.Set;

/**
 * What a job's manifest says about the states of one function. A task's own snapshot cannot replace
 * it, because a task without data has none, and all tasks must number enum constants alike.
 *
 * @param valueSchemas by state name
 * @param mapKeySchemas by state name
 */
public record StoredSchemas(
    Map<String, String> valueSchemas, Map<String, String> mapKeySchemas, Set<String> droppedNames) {
  public static final StoredSchemas NONE = new StoredSchemas(Map.of(), Map.of(), Set.of());

  public <V> Codec<V> adaptValueCodec(String stateName, Codec<V> codec) {
    String schema = valueSchemas.get(stateName);
    return schema == null ? codec : codec.adaptToSchema(schema);
  }

  public <K> Codec<K> adaptMapKeyCodec(String stateName, Codec<K> codec) {
    String schema = mapKeySchemas.get(stateName);
    return schema == null ? codec : codec.adaptToSchema(schema);
  }
}
