package dev.weir.api.state;

import dev.weir.api.ConfigurationException;
import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.BinaryOutput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Utf8;
import dev.weir.api.internal.RecordReflection;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/** The built-in implementations of {@link KeyEncoding}. Their bytes are a stored format. */
final class KeyEncodings {
  private static final ClassValue<KeyEncoding<?>> ENCODINGS =
      new ClassValue<>() {
        @Override
        protected KeyEncoding<?> computeValue(Class<?> type) {
          return deriveEncoding(type, List.of());
        }
      };

  private KeyEncodings() {}

  @SuppressWarnings("unchecked") // The encoding was derived from Class<K>.
  static <K> KeyEncoding<K> getEncoding(Class<K> type) {
    return (KeyEncoding<K>) ENCODINGS.get(type);
  }

  private static KeyEncoding<?> deriveEncoding(Class<?> type, List<Class<?>> enclosingTypes) {
    if (type == long.class || type == Long.class) return KeyEncoding.LONG;
    if (type == int.class || type == Integer.class) return KeyEncoding.INT;
    if (type == String.class) return KeyEncoding.STRING;
    if (type == byte[].class) return KeyEncoding.BYTES;
    if (type.isRecord() && !enclosingTypes.contains(type))
      return new RecordEncoding(type, enclosingTypes);
    throw new ConfigurationException(
        ("The type %s%s cannot be part of an ordered key. Use long, int, String, byte[] or a"
                + " non-recursive record of these, or implement KeyEncoding.")
            .formatted(
                type.getTypeName(),
                enclosingTypes.isEmpty() ? "" : " in " + enclosingTypes.getLast().getName()));
  }

  /** Big-endian, with the sign bit inverted. */
  static final class LongEncoding implements KeyEncoding<Long> {
    @Override
    public void writeKey(Long key, BinaryOutput output) {
      output.writeLong(Long.reverseBytes(key ^ Long.MIN_VALUE));
    }

    @Override
    public Long readKey(BinaryInput input) {
      return Long.reverseBytes(input.readLong()) ^ Long.MIN_VALUE;
    }

    @Override
    public String getSchema() {
      return "long";
    }
  }

  /** Big-endian, with the sign bit inverted. */
  static final class IntEncoding implements KeyEncoding<Integer> {
    @Override
    public void writeKey(Integer key, BinaryOutput output) {
      output.writeInt(Integer.reverseBytes(key ^ Integer.MIN_VALUE));
    }

    @Override
    public Integer readKey(BinaryInput input) {
      return Integer.reverseBytes(input.readInt()) ^ Integer.MIN_VALUE;
    }

    @Override
    public String getSchema() {
      return "int";
    }
  }

  /** Each zero byte is written as {@code 00 01}, and {@code 00 00} ends the key. */
  static final class BytesEncoding implements KeyEncoding<byte[]> {
    @Override
    public void writeKey(byte[] key, BinaryOutput output) {
      int startIndex = 0;
      for (int index = 0; index < key.length; index++) {
        if (key[index] != 0) continue;
        output.writeBytes(key, startIndex, index + 1 - startIndex);
        output.writeByte(1);
        startIndex = index + 1;
      }
      output.writeBytes(key, startIndex, key.length - startIndex);
      output.writeByte(0);
      output.writeByte(0);
    }

    @Override
    public byte[] readKey(BinaryInput input) {
      ByteArrayOutput key = new ByteArrayOutput(32);
      for (byte next = input.readByte();
          next != 0 || input.readByte() != 0;
          next = input.readByte()) key.writeByte(next);
      return key.toByteArray();
    }

    @Override
    public String getSchema() {
      return "bytes";
    }
  }

  static final class StringEncoding implements KeyEncoding<String> {
    @Override
    public void writeKey(String key, BinaryOutput output) {
      BYTES.writeKey(Utf8.encodeString(key), output);
    }

    @Override
    public String readKey(BinaryInput input) {
      return Utf8.decodeString(BYTES.readKey(input));
    }

    @Override
    public String getSchema() {
      return "string";
    }
  }

  private static final class RecordEncoding implements KeyEncoding<Object> {
    private record Component(String name, MethodHandle accessor, KeyEncoding<Object> encoding) {}

    private final Component[] components;
    private final MethodHandle constructor;
    private final String schema;

    @SuppressWarnings("unchecked") // Each encoding gets only values of its component's type.
    RecordEncoding(Class<?> type, List<Class<?>> enclosingTypes) {
      List<Class<?>> types = new ArrayList<>(enclosingTypes);
      types.add(type);
      List<RecordComponent> recordComponents = RecordReflection.listComponents(type);
      components = new Component[recordComponents.size()];
      StringJoiner fields = new StringJoiner(",", "(", ")");
      for (int index = 0; index < components.length; index++) {
        RecordComponent component = recordComponents.get(index);
        KeyEncoding<?> encoding = deriveEncoding(component.getType(), types);
        components[index] =
            new Component(
                RecordReflection.describeComponent(component),
                RecordReflection.findAccessor(component).asType(MethodType.genericMethodType(1)),
                (KeyEncoding<Object>) encoding);
        fields.add(component.getName() + ":" + encoding.getSchema());
      }
      schema = fields.toString();
      constructor =
          RecordReflection.findConstructor(type)
              .asType(MethodType.genericMethodType(components.length))
              .asSpreader(Object[].class, components.length);
    }

    @Override
    public void writeKey(Object key, BinaryOutput output) {
      for (Component component : components) {
        Object value;
        try {
          value = (Object) component.accessor().invokeExact(key);
        } catch (Throwable thrown) {
          throw RecordReflection.propagateThrowable(thrown);
        }
        if (value == null)
          throw new IllegalArgumentException(component.name() + " is null in an ordered key");
        component.encoding().writeKey(value, output);
      }
    }

    @Override
    public Object readKey(BinaryInput input) {
      Object[] values = new Object[components.length];
      for (int index = 0; index < values.length; index++)
        values[index] = components[index].encoding().readKey(input);
      try {
        return (Object) constructor.invokeExact(values);
      } catch (Throwable thrown) {
        throw RecordReflection.propagateThrowable(thrown);
      }
    }

    @Override
    public String getSchema() {
      return schema;
    }
  }
}
