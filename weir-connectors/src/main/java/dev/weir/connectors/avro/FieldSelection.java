package dev.weir.connectors.avro;

import dev.weir.api.source.InputFormat;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.avro.Schema;

/** Derives from a writer's schema which record of a sealed interface its values' fields select. */
public final class FieldSelection {
  private FieldSelection() {}

  /**
   * Returns the permitted record that every value of {@code schema} selects: it has all of the
   * schema's fields, and is smaller than each other record with the non-nullable ones.
   */
  public static <T> Optional<String> findConstantRecord(InputFormat<T> format, Schema schema) {
    if (schema.getType() != Schema.Type.RECORD) return Optional.empty();
    List<String> names = format.getFieldNames();
    int[] indexes = AvroReader.resolveFields(schema, names, _ -> true);
    Set<String> declaredNames = new HashSet<>();
    Set<String> nonNullNames = new HashSet<>();
    for (Schema.Field field : schema.getFields()) {
      if (indexes[field.pos()] < 0) continue;
      String name = names.get(indexes[field.pos()]);
      declaredNames.add(name);
      if (!field.schema().isNullable()) nonNullNames.add(name);
    }
    Map<String, InputFormat<T>> permittedFormats = format.getPermittedFormats();
    for (Map.Entry<String, InputFormat<T>> entry : permittedFormats.entrySet()) {
      List<String> ownNames = entry.getValue().getFieldNames();
      long candidateCount =
          permittedFormats.values().stream()
              .map(InputFormat::getFieldNames)
              .filter(other -> other.size() <= ownNames.size() && other.containsAll(nonNullNames))
              .count();
      if (ownNames.containsAll(declaredNames) && candidateCount == 1)
        return Optional.of(entry.getKey());
    }
    return Optional.empty();
  }
}
