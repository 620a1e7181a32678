package dev.weir.api.source;

import dev.weir.api.internal.ClassCopies;
import dev.weir.api.internal.FieldDetails;
import dev.weir.api.internal.RecordReflection;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The format that {@link RecordDerivation} creates. It is a template of {@link ClassCopies}, with
 * one copy for each class, so that no field is boxed.
 */
final class DerivedInputFormat<T> implements InputFormat<T> {
  private static final MethodHandle DECODER =
      ClassCopies.getConstant(MethodHandles.lookup(), 0, MethodHandle.class);

  private final List<String> fieldNames;
  private final int[] integerIndexes;
  private final List<Class<?>> records;
  private final Optional<String> discriminator;

  DerivedInputFormat(
      List<String> fieldNames,
      int[] integerIndexes,
      List<Class<?>> records,
      Optional<String> discriminator) {
    this.discriminator = discriminator;
    this.fieldNames = fieldNames;
    this.integerIndexes = integerIndexes;
    this.records = records;
  }

  @Override
  public InputFormat<T> withProtobufSchema(ProtobufSchema schema) {
    for (Class<?> record : records) ProtobufTypeCheck.checkRecord(record, schema);
    if (discriminator.isPresent())
      ProtobufTypeCheck.checkDiscriminator(discriminator.get(), schema);
    return new ProtobufInputFormat<>(this, schema);
  }

  @Override
  public List<String> getTypeNames() {
    return records.stream().map(Class::getSimpleName).toList();
  }

  @Override
  @SuppressWarnings("unchecked") // Each record is a subtype of T.
  public Map<String, InputFormat<T>> getPermittedFormats() {
    if (records.size() == 1 || discriminator.isPresent()) return Map.of();
    Map<String, InputFormat<T>> formats = new TreeMap<>();
    for (Class<?> record : records) {
      boolean isUnique = Collections.frequency(getTypeNames(), record.getSimpleName()) == 1;
      formats.put(
          isUnique ? record.getSimpleName() : record.getName(),
          RecordDerivation.deriveFormat((Class<T>) record));
    }
    return formats;
  }

  @Override
  public List<String> getFieldNames() {
    return fieldNames;
  }

  @Override
  @SuppressWarnings("unchecked") // The decoder was derived from Class<T>.
  public T decodeFields(FieldValues values) throws InvalidRecordException {
    try {
      return (T) DECODER.invokeExact(values);
    } catch (InvalidRecordException exception) {
      throw FieldDetails.appendIntegers(exception, values, fieldNames, integerIndexes);
    } catch (Throwable thrown) {
      throw RecordReflection.propagateThrowable(thrown);
    }
  }
}
