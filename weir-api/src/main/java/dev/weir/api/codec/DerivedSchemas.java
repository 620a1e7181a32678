package dev.weir.api.codec;

import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares the schemas of derived codecs. An enum's schema lists its constants by stored index. */
final class DerivedSchemas {
  private static final String ENUM_PREFIX = "enum[";
  private static final Pattern ENUM = Pattern.compile("enum\\[([^]]*)]");

  private DerivedSchemas() {}

  static String formatEnum(List<String> names) {
    return ENUM_PREFIX + String.join("|", names) + "]";
  }

  /** Returns the constants of each enum in {@code schema}. */
  static List<List<String>> listEnums(String schema) {
    return ENUM.matcher(schema).results().map(DerivedSchemas::listConstants).toList();
  }

  private static List<String> listConstants(MatchResult match) {
    return match.group(1).isEmpty() ? List.of() : List.of(match.group(1).split("\\|", -1));
  }

  static boolean isEqualExceptEnums(String first, String second) {
    return ENUM.matcher(first)
        .replaceAll(ENUM_PREFIX)
        .equals(ENUM.matcher(second).replaceAll(ENUM_PREFIX));
  }

  /**
   * Returns {@code declared} with each enum's saved constants at their saved indexes, followed by
   * its new ones. Returns null unless {@code saved} differs only by lacking enum constants or the
   * last fields of records, or by the order of constants.
   */
  static @Nullable String continueSchema(String declared, String saved) {
    StringBuilder result = new StringBuilder();
    int index = 0;
    int savedIndex = 0;
    while (savedIndex < saved.length()) {
      if (index == declared.length()) return null;
      MatchResult declaredEnum = matchEnum(declared, index);
      MatchResult savedEnum = matchEnum(saved, savedIndex);
      if (declaredEnum != null && savedEnum != null) {
        List<String> names = listConstants(declaredEnum);
        List<String> savedNames = listConstants(savedEnum);
        if (!names.containsAll(savedNames)) return null;
        result.append(
            formatEnum(Stream.concat(savedNames.stream(), names.stream()).distinct().toList()));
        index = declaredEnum.end();
        savedIndex = savedEnum.end();
        continue;
      }
      char savedCharacter = saved.charAt(savedIndex++);
      int end =
          savedCharacter == ')' && isBetweenFields(declared, index)
              ? findRecordEnd(declared, index)
              : index;
      if (savedCharacter != declared.charAt(end)) return null;
      result.append(declared, index, end + 1);
      index = end + 1;
    }
    return index == declared.length() ? result.toString() : null;
  }

  private static @Nullable MatchResult matchEnum(String schema, int index) {
    if (!schema.startsWith(ENUM_PREFIX, index)) return null;
    var matcher = ENUM.matcher(schema).region(index, schema.length());
    return matcher.lookingAt() ? matcher : null;
  }

  private static boolean isBetweenFields(String schema, int index) {
    return schema.charAt(index) == ',' || schema.startsWith("(", index - 1);
  }

  /** Returns the index of the parenthesis that closes the record around {@code startIndex}. */
  private static int findRecordEnd(String schema, int startIndex) {
    int depth = 0;
    for (int index = startIndex; ; index++) {
      if (schema.charAt(index) == '(') depth++;
      if (schema.charAt(index) == ')' && depth-- == 0) return index;
    }
  }
}
