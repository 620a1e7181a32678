package dev.weir.api.internal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A checksum of what a parameter's {@code toString} shows, without what differs between JVMs:
 * identity hashes, and the iteration order of sets and maps. Manifests store it, so the algorithms
 * must not change.
 */
public enum ParameterFingerprint {
  /** Ignores the order of the words of an unknown class only if its fields have a set or map. */
  EXACT("field fingerprint of --"),

  /**
   * Ignores the order of all words of an unknown class, and so misses exchanged fields. It is the
   * only one before manifest version 9.
   */
  SORTED_WORDS("fingerprint of --");

  /** What {@link Object#toString} appends to the class name, also that of a lambda. */
  public static final Pattern IDENTITY_PATTERN =
      Pattern.compile("(/0x\\p{XDigit}+)?@\\p{XDigit}{1,8}\\b");

  private static final Pattern WORD_SEPARATOR_PATTERN = Pattern.compile("[^\\p{L}\\p{N}]+");

  private static final int MAX_FIELD_DEPTH = 8;

  private final String keyPrefix;

  ParameterFingerprint(String keyPrefix) {
    this.keyPrefix = keyPrefix;
  }

  /** Returns the key of the fingerprint of {@code parameterName} among the parameter texts. */
  public String getKey(String parameterName) {
    return keyPrefix + parameterName;
  }

  public String computeFingerprint(@Nullable Object value) {
    CRC32C checksum = new CRC32C();
    streamParts(value).forEachOrdered(part -> checksum.update((part + ",").getBytes(UTF_8)));
    return Long.toHexString(checksum.getValue());
  }

  private Stream<String> streamParts(@Nullable Object value) {
    return switch (value) {
      case null -> Stream.of("null");
      case Set<?> set -> computeFingerprints(set.stream()).sorted();
      case Map<?, ?> map -> streamParts(map.entrySet());
      case Map.Entry<?, ?> entry ->
          computeFingerprints(Stream.of(entry.getKey(), entry.getValue()));
      case List<?> list -> computeFingerprints(list.stream());
      case Optional<?> optional -> computeFingerprints(optional.stream());
      case Record record -> streamComponents(record);
      // The JDK's strings, numbers, times and paths.
      case Comparable<?> scalar
          when scalar.getClass().getName().startsWith("java.") || scalar instanceof Path ->
          Stream.of(formatWithoutIdentity(scalar));
      default -> streamUnknown(value);
    };
  }

  private Stream<String> computeFingerprints(Stream<?> values) {
    return values.map(this::computeFingerprint);
  }

  /** A record whose {@code toString} omits a component counts as an unknown class. */
  private Stream<String> streamComponents(Record record) {
    String text = formatWithoutIdentity(record);
    Set<String> words = new HashSet<>(streamSortedWords(text).toList());
    List<String> fingerprints = new ArrayList<>();
    for (RecordComponent component : record.getClass().getRecordComponents()) {
      Method accessor = component.getAccessor();
      if (!accessor.trySetAccessible()) return streamUnknown(record);
      try {
        Object value = accessor.invoke(record);
        // An accessor may return a copy of a set, in another order than text has.
        if (!text.contains(component.getName() + "=")
            || !streamSortedWords(String.valueOf(value)).allMatch(words::contains))
          return streamUnknown(record);
        fingerprints.add(computeFingerprint(value));
      } catch (ReflectiveOperationException _) {
        return streamUnknown(record);
      }
    }
    return fingerprints.stream();
  }

  /** The {@code toString} of an unknown class may list the elements of a set. */
  private Stream<String> streamUnknown(Object value) {
    if (this == SORTED_WORDS) return streamSortedWords(value);
    String text = formatWithoutIdentity(value);
    List<String> words = streamSortedWords(text).toList();
    FieldDescriber describer = new FieldDescriber(new HashSet<>(words));
    var _ = describer.describeValue(value, 0); // Finds the elements of all sets.
    String fields = describer.describeValue(value, 0);
    return describer.hasUnorderedField
        ? Stream.concat(words.stream(), Stream.of(fields))
        : Stream.of(text);
  }

  /** Describes which field has each value whose words are among {@code shownWords}. */
  private static final class FieldDescriber {
    private final Set<String> shownWords;
    private final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Set<String> unorderedWords = new HashSet<>();
    boolean hasUnorderedField;

    FieldDescriber(Set<String> shownWords) {
      this.shownWords = shownWords;
    }

    String describeValue(@Nullable Object value, int depth) {
      if (value == null || depth > MAX_FIELD_DEPTH) return "";
      return switch (value) {
        case Set<?> set -> {
          hasUnorderedField |= set.size() > 1;
          List<String> elements = describeElements(set, depth).sorted().toList();
          elements.forEach(element -> streamSortedWords(element).forEach(unorderedWords::add));
          yield elements.toString();
        }
        case Map<?, ?> map ->
            describeValue(map.keySet(), depth) + describeValue(map.entrySet(), depth);
        case Map.Entry<?, ?> entry ->
            describeList(Arrays.asList(entry.getKey(), entry.getValue()), depth);
        case Collection<?> collection -> describeSequence(collection, depth);
        case Optional<?> optional -> describeValue(optional.orElse(null), depth);
        case Object[] array -> describeSequence(Arrays.asList(array), depth);
        default -> describeObject(value, depth);
      };
    }

    private String describeObject(Object value, int depth) {
      if (value instanceof Enum<?> || value.getClass().getModule().isNamed())
        // A text may be derived from a set.
        return streamSortedWords(value).allMatch(shownWords::contains)
            ? streamSortedWords(value).toList().toString()
            : "";
      if (!visited.add(value)) return "";
      String fields = describeList(listFieldValues(value), depth);
      visited.remove(value);
      return fields;
    }

    /** A list whose elements each have a word of a set may have that set's order. */
    private String describeSequence(Collection<?> sequence, int depth) {
      List<String> elements = describeElements(sequence, depth).toList();
      return (elements.stream()
                  .allMatch(
                      element -> streamSortedWords(element).anyMatch(unorderedWords::contains))
              ? elements.stream().sorted().toList()
              : elements)
          .toString();
    }

    private String describeList(Collection<?> elements, int depth) {
      return describeElements(elements, depth).toList().toString();
    }

    private Stream<String> describeElements(Collection<?> elements, int depth) {
      return elements.stream().map(element -> describeValue(element, depth + 1));
    }
  }

  /** The fields of the JDK's classes are inaccessible. */
  private static List<@Nullable Object> listFieldValues(Object value) {
    List<@Nullable Object> values = new ArrayList<>();
    for (Class<?> type = value.getClass(); type != null; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (Modifier.isStatic(field.getModifiers()) || !field.trySetAccessible()) continue;
        try {
          values.add(field.get(value));
        } catch (IllegalAccessException exception) {
          throw new IllegalStateException("Cannot read the accessible field " + field, exception);
        }
      }
    }
    return values;
  }

  private static Stream<String> streamSortedWords(Object value) {
    return WORD_SEPARATOR_PATTERN
        .splitAsStream(formatWithoutIdentity(value))
        .filter(word -> !word.isEmpty())
        .sorted();
  }

  private static String formatWithoutIdentity(Object value) {
    return IDENTITY_PATTERN.matcher(String.valueOf(value.toString())).replaceAll("");
  }
}
