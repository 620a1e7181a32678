package dev.weir.api.internal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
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
 * identity hashes, and the iteration order of sets and maps. Manifests store it, so the algorithm
 * must not change.
 */
public final class ParameterFingerprint {
  /** With a parameter's name, the key of its fingerprint among the parameter texts. */
  public static final String KEY_PREFIX = "fingerprint of --";

  /** What {@link Object#toString} appends to the class name, also that of a lambda. */
  public static final Pattern IDENTITY_PATTERN =
      Pattern.compile("(/0x\\p{XDigit}+)?@\\p{XDigit}{1,8}\\b");

  private static final Pattern WORD_SEPARATOR_PATTERN = Pattern.compile("[^\\p{L}\\p{N}]+");

  private ParameterFingerprint() {}

  public static String computeFingerprint(@Nullable Object value) {
    CRC32C checksum = new CRC32C();
    streamParts(value).forEachOrdered(part -> checksum.update((part + ",").getBytes(UTF_8)));
    return Long.toHexString(checksum.getValue());
  }

  private static Stream<String> streamParts(@Nullable Object value) {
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
      default -> streamSortedWords(value);
    };
  }

  private static Stream<String> computeFingerprints(Stream<?> values) {
    return values.map(ParameterFingerprint::computeFingerprint);
  }

  /** A record whose {@code toString} omits a component counts as an unknown class. */
  private static Stream<String> streamComponents(Record record) {
    String text = formatWithoutIdentity(record);
    Set<String> words = new HashSet<>(streamSortedWords(text).toList());
    List<String> fingerprints = new ArrayList<>();
    for (RecordComponent component : record.getClass().getRecordComponents()) {
      Method accessor = component.getAccessor();
      if (!accessor.trySetAccessible()) return streamSortedWords(record);
      try {
        Object value = accessor.invoke(record);
        // An accessor may return a copy of a set, in another order than text has.
        if (!text.contains(component.getName() + "=")
            || !streamSortedWords(String.valueOf(value)).allMatch(words::contains))
          return streamSortedWords(record);
        fingerprints.add(computeFingerprint(value));
      } catch (ReflectiveOperationException _) {
        return streamSortedWords(record);
      }
    }
    return fingerprints.stream();
  }

  /** The {@code toString} of an unknown class may list the elements of a set. */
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
