package dev.weir.api.source;

import static java.lang.invoke.MethodType.methodType;

import dev.weir.api.ConfigurationException;
import dev.weir.api.internal.RecordReflection;
import dev.weir.api.source.ProtobufSchema.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/** Checks that each component of a derived format can be read from its Protobuf field. */
final class ProtobufTypeCheck {
  private ProtobufTypeCheck() {}

  static void checkRecord(Class<?> record, ProtobufSchema schema) {
    Iterator<Field> fields = schema.findFields(RecordReflection.listFieldNames(record)).iterator();
    for (RecordComponent component : RecordReflection.listComponents(record)) {
      Field field = fields.next();
      if (isReadable(component.getGenericType(), field, field.isRepeated())) continue;
      throw new ConfigurationException(
          "The Protobuf field %s is declared as %s%s, but %s has the type %s. Change one of them; read a Protobuf enum as an int, and a decimal, time, date or UUID from a STRING."
              .formatted(
                  field.name(),
                  field.isRepeated() ? "repeated " : "",
                  field.type(),
                  RecordReflection.describeComponent(component),
                  component.getGenericType().getTypeName()));
    }
  }

  static void checkDiscriminator(String name, ProtobufSchema schema) {
    Field field = schema.findField(name);
    if (isReadable(String.class, field, field.isRepeated())) return;
    throw new ConfigurationException(
        "The Protobuf field %s is a discriminator, so it must be declared as one STRING"
            .formatted(name));
  }

  private static boolean isReadable(Type type, Field field, boolean isRepeated) {
    ProtobufSchema message = field.message();
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      if (!isRepeated) return false;
      if (generic.getRawType() == List.class) return isReadable(arguments[0], field, false);
      if (message == null) return false;
      Field key = message.findField("key");
      Field value = message.findField("value");
      return isReadable(arguments[0], key, key.isRepeated())
          && isReadable(arguments[1], value, value.isRepeated());
    }
    Class<?> rawType = methodType((Class<?>) type).unwrap().returnType();
    if (isRepeated || !listFieldTypes(rawType).contains(field.type())) return false;
    if (message != null) checkRecord(rawType, message);
    return true;
  }

  private static Set<ProtobufSchema.Type> listFieldTypes(Class<?> type) {
    if (type == long.class || type == int.class)
      return EnumSet.range(ProtobufSchema.Type.INT32, ProtobufSchema.Type.SFIXED64);
    if (type == double.class) return Set.of(ProtobufSchema.Type.FLOAT, ProtobufSchema.Type.DOUBLE);
    if (type == float.class) return Set.of(ProtobufSchema.Type.FLOAT);
    if (type == boolean.class) return Set.of(ProtobufSchema.Type.BOOL);
    return Set.of(type.isRecord() ? ProtobufSchema.Type.MESSAGE : ProtobufSchema.Type.STRING);
  }
}
