package dev.weir.api.internal;

import dev.weir.api.ConfigurationException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The rule by which names in the input match the fields of a format, for all encodings: case,
 * spaces and underscores are ignored, and two names that match one field are refused. Fields whose
 * own names differ only in those ways, such as {@code e} and {@code E}, each match their exact
 * name. Immutable.
 */
public final class FieldNames {
  /** The index for a name that matches no field. */
  public static final int UNKNOWN = -1;

  /** Bounds the cache for a format that creates its nested names from the input. */
  private static final int MAX_CACHED_COUNT = 1024;

  private static final int HASH_BIT_COUNT = 1024;

  private static final Map<List<String>, FieldNames> CACHE = new ConcurrentHashMap<>();

  private final List<String> names;
  private final Map<String, Integer> indexByExactName = new HashMap<>();
  private final Map<String, Integer> indexByNormalizedName = new HashMap<>();

  /** Has {@link #getHashBit} of each normalized name. */
  private final BitSet hashBits = new BitSet();

  public FieldNames(List<String> names) {
    this.names = List.copyOf(names);
    for (int index = 0; index < names.size(); index++) {
      indexByExactName.putIfAbsent(names.get(index), index);
      indexByNormalizedName.merge(normalizeName(names.get(index)), index, (_, _) -> UNKNOWN);
    }
    indexByNormalizedName.keySet().forEach(name -> hashBits.set(getHashBit(name.hashCode())));
  }

  /** Returns a shared instance, for a caller that meets {@code names} in each record. */
  public static FieldNames forNames(List<String> names) {
    FieldNames cached = CACHE.get(names);
    if (cached != null) return cached;
    if (CACHE.size() >= MAX_CACHED_COUNT) CACHE.clear();
    return CACHE.computeIfAbsent(List.copyOf(names), FieldNames::new);
  }

  /** Returns {@code name} in lower case, without white space and underscores. */
  public static String normalizeName(String name) {
    StringBuilder normalized = new StringBuilder(name.length());
    for (int index = 0; index < name.length(); index++) {
      char character = name.charAt(index);
      if (character != '_'
          && !Character.isWhitespace(character)
          && !Character.isSpaceChar(character))
        normalized.append(Character.toLowerCase(Character.toUpperCase(character)));
    }
    return normalized.toString();
  }

  /** Returns the hash code of {@link #normalizeName} for printable ASCII, and allocates nothing. */
  public static int hashAsciiName(byte[] bytes, int start, int end) {
    int hash = 0;
    for (int index = start; index < end; index++) hash = extendHash(hash, bytes[index]);
    return hash;
  }

  private static int extendHash(int hash, int character) {
    if (character == '_' || character == ' ') return hash;
    return 31 * hash + (character >= 'A' && character <= 'Z' ? character | 0x20 : character);
  }

  private static int getHashBit(int hash) {
    return hash & (HASH_BIT_COUNT - 1);
  }

  /** Rules out most unknown names without an allocation. */
  private boolean mayMatchField(String inputName) {
    int hash = 0;
    for (int index = 0; index < inputName.length(); index++) {
      char character = inputName.charAt(index);
      if (character < ' ' || character > '~') return true;
      hash = extendHash(hash, character);
    }
    return hashBits.get(getHashBit(hash));
  }

  public List<String> getNames() {
    return names;
  }

  /** Returns the index of the field that {@code inputName} matches, or {@link #UNKNOWN}. */
  public int findIndex(String inputName) {
    Integer index = indexByExactName.get(inputName);
    if (index != null) return index;
    return mayMatchField(inputName)
        ? indexByNormalizedName.getOrDefault(normalizeName(inputName), UNKNOWN)
        : UNKNOWN;
  }

  /**
   * Returns {@link #findIndex} of each of {@code inputNames}, the names of a header or a schema.
   *
   * @param location starts the error message, such as {@code "a.csv: the CSV header"}
   * @throws ConfigurationException if two names match one field
   */
  public int[] matchNames(List<String> inputNames, String location) {
    int[] fieldIndexes = inputNames.stream().mapToInt(this::findIndex).toArray();
    Map<Integer, String> inputNameByField = new HashMap<>();
    for (int index = 0; index < fieldIndexes.length; index++) {
      if (fieldIndexes[index] == UNKNOWN) continue;
      String earlierName = inputNameByField.put(fieldIndexes[index], inputNames.get(index));
      if (earlierName != null)
        throw new ConfigurationException(
            "%s repeats the field %s, as '%s' and '%s'; remove or rename one"
                .formatted(
                    location, names.get(fieldIndexes[index]), earlierName, inputNames.get(index)));
    }
    return fieldIndexes;
  }
}
