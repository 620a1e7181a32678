package dev.weir.state.storage;

import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * The names for the tries of one upload: {@code firstName}, {@code firstName-try2} and so on. One
 * thread uses it at a time.
 *
 * <p>Invariant: no name is returned twice. A failed try may have left a part of an object, and a
 * replicated store may then lose or hide a second write of that name although it confirmed it.
 */
public final class UploadNames implements Supplier<String> {
  private static final String TRY_PREFIX = "-try";
  private static final Pattern TRY_SUFFIX = Pattern.compile(TRY_PREFIX + "\\d+$");

  private final String firstName;
  private int tryCount;

  public UploadNames(String firstName) {
    this.firstName = firstName;
  }

  @Override
  public String get() {
    return ++tryCount == 1 ? firstName : firstName + TRY_PREFIX + tryCount;
  }

  /**
   * Returns whether {@code names} has {@code name} or the name of its first try. So a reserved name
   * protects every try of its upload, and the name of a confirmed try protects no failed one.
   */
  public static boolean containsAnyTry(Set<String> names, String name) {
    return names.contains(name) || names.contains(getFirstName(name));
  }

  /** Returns the name of the first try of the upload that has used {@code name}. */
  public static String getFirstName(String name) {
    return name.contains(TRY_PREFIX) ? TRY_SUFFIX.matcher(name).replaceFirst("") : name;
  }
}
