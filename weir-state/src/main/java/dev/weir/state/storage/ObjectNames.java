package dev.weir.state.storage;

import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names the objects of checkpoints, relative to a job's prefix.
 *
 * <p>Invariant: an object that is named for checkpoint {@code c} is referenced by {@code c} and by
 * an unbroken run of its successors, or by no checkpoint at all. So once a checkpoint {@code s >=
 * c} is saved without it, no later checkpoint can reference it, and any collector may delete it.
 */
public final class ObjectNames {
  public static final String DATA_PREFIX = "data/";

  /** Starts the id under which the store has an import. */
  public static final String IMPORT_ID_PREFIX = "_import-";

  private static final int CHECKPOINT_DIGIT_COUNT = 12;
  private static final String START_ID_SEPARATOR = "_";
  private static final Pattern NAME_PATTERN =
      Pattern.compile(DATA_PREFIX + "(\\d{12})-e(\\d+)-(.+)");
  private static final Pattern MANIFEST_PATTERN =
      Pattern.compile(DATA_PREFIX + "\\d{12}-e\\d+-manifest(-[\\w-]+)?");

  /** Starts a name that is relative to the store's root and not to the job's prefix. */
  private static final String SHARED_PREFIX = "/";

  private static final String SHARED_JOBS_PREFIX = SHARED_PREFIX + "jobs/";

  /**
   * Names the objects of one attempt on one worker.
   *
   * @param nonce random, which keeps apart the objects of jobs that share state or are copies
   */
  public record Namer(long epoch, String nonce) {
    /** Returns a namer whose names satisfy {@link #hasStartId}. */
    public static Namer create(long epoch, String startId, String nonce) {
      return new Namer(epoch, startId + START_ID_SEPARATOR + nonce);
    }

    /** Returns a name that is unique if {@code suffix} is unique within the checkpoint. */
    public String createName(long checkpoint, String suffix) {
      return ObjectNames.createName(checkpoint, epoch, nonce + "-" + suffix);
    }
  }

  private ObjectNames() {}

  /** Returns the name by which a job reads {@code fullName}, an object of another job. */
  public static String createSharedName(String fullName) {
    return SHARED_PREFIX + fullName;
  }

  /**
   * Returns whether {@code name} is a shared object of an import, which no job's record protects.
   */
  public static boolean isImportName(String name) {
    return name.startsWith(SHARED_JOBS_PREFIX + IMPORT_ID_PREFIX);
  }

  /** Requires {@link #isImportName}. */
  public static String extractImportId(String name) {
    return name.substring(
        SHARED_JOBS_PREFIX.length(), name.indexOf('/', SHARED_JOBS_PREFIX.length()));
  }

  public static boolean isSharedName(String name) {
    return name.startsWith(SHARED_PREFIX);
  }

  /** Returns the full name of what the job with {@code jobPrefix} references as {@code name}. */
  public static String resolveName(String jobPrefix, String name) {
    return isSharedName(name) ? name.substring(SHARED_PREFIX.length()) : jobPrefix + name;
  }

  /** Is like {@link Namer#createName}, for a {@code suffix} that has random bits of its own. */
  public static String createName(long checkpoint, long epoch, String suffix) {
    String digits = Long.toString(checkpoint);
    String padding = "0".repeat(Math.max(0, CHECKPOINT_DIGIT_COUNT - digits.length()));
    return DATA_PREFIX + padding + digits + "-e" + epoch + "-" + suffix;
  }

  /** Returns the checkpoint in {@code name}, if {@link #createName} created it. */
  public static OptionalLong parseCheckpoint(String name) {
    return parseNumber(name, 1);
  }

  /** Returns the epoch in {@code name}, if {@link #createName} created it. */
  public static OptionalLong parseEpoch(String name) {
    return parseNumber(name, 2);
  }

  /** Returns whether {@code name} is from a {@link Namer#create} with {@code startId}. */
  public static boolean hasStartId(String name, String startId) {
    Matcher matcher = NAME_PATTERN.matcher(name);
    return matcher.matches() && matcher.group(3).startsWith(startId + START_ID_SEPARATOR);
  }

  /** Returns {@code name} without a job's prefix and without a table's offset. */
  public static String extractDataName(String name) {
    return name.substring(Math.max(0, name.lastIndexOf(DATA_PREFIX))).replaceFirst("@\\d+$", "");
  }

  public static boolean isManifestName(String name) {
    return MANIFEST_PATTERN.matcher(name).matches();
  }

  private static OptionalLong parseNumber(String name, int group) {
    Matcher matcher = NAME_PATTERN.matcher(name);
    return matcher.matches()
        ? OptionalLong.of(Long.parseLong(matcher.group(group)))
        : OptionalLong.empty();
  }
}
