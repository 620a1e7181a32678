package dev.weir.connectors.registry;

import dev.weir.api.internal.FieldNames;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.RowFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** One version of a subject, with which a consumer may have been built. */
public record SubjectVersion<S>(int number, S schema) {
  /**
   * Returns the one of {@code fields} that has the name of {@code column}, by the rule of {@link
   * FieldNames}. An exact name takes precedence.
   */
  public <F> Optional<F> findField(
      List<F> fields, Function<F, String> nameGetter, RowFormat<?> format, String column) {
    List<String> columns = format.columns().stream().map(Column::name).toList();
    FieldNames names = FieldNames.forNames(columns);
    int index = columns.indexOf(column);
    List<F> matches =
        fields.stream().filter(field -> names.findIndex(nameGetter.apply(field)) == index).toList();
    if (matches.size() < 2) return matches.stream().findFirst();
    return Optional.of(
        matches.stream()
            .filter(field -> nameGetter.apply(field).equals(column))
            .findFirst()
            .orElseThrow(
                () ->
                    new SchemaRefusedException(
                        "the column %s matches the fields %s of version %d; give it the exact name of one"
                            .formatted(
                                column, matches.stream().map(nameGetter).toList(), number))));
  }

  /** {@code conflict} continues a sentence whose subject is the field of this version. */
  public SchemaRefusedException createRefusal(String fieldName, String conflict) {
    return new SchemaRefusedException(
        "in version %d, the field %s %s, so values would be misread. Give the column another type or name, or delete that version if no record or consumer has it"
            .formatted(number, fieldName, conflict));
  }
}
