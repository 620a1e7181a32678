package dev.weir.runtime.collection;

import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.state.storage.ContentObjects;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Stores and collects the jars, which all jobs of a snapshot store share. Its methods block.
 *
 * <p>Invariant: after an upload, a jar has a copy that no collector deletes for half of {@link
 * #RETENTION}. By then a definition references it, and a referenced jar keeps its latest intact
 * copy.
 */
public record JarStore(ObjectStore objects) {
  public static final String PREFIX = "jars/";

  private static final Duration RETENTION = Duration.ofDays(1);
  private static final Pattern COPY_PATTERN =
      Pattern.compile(ContentObjects.getCopyPrefix(PREFIX + "[0-9a-f]{64}\\.jar") + "[^/]+");
  private static final Pattern TIME_PATTERN = Pattern.compile("/at-(\\d{1,18})-");

  public void storeJar(String name, byte[] content, long epochMillis, Supplier<String> uniqueIds)
      throws IOException {
    storeCopy(
        name,
        content,
        epochMillis,
        uniqueIds,
        copy -> epochMillis - parseUploadMillis(copy) < RETENTION.toMillis() / 2);
  }

  /** Stores a jar that a definition in this store already names, unless it has an intact copy. */
  public void storeReferencedJar(
      String name, byte[] content, long epochMillis, Supplier<String> uniqueIds)
      throws IOException {
    storeCopy(name, content, epochMillis, uniqueIds, _ -> true);
  }

  private void storeCopy(
      String name,
      byte[] content,
      long epochMillis,
      Supplier<String> uniqueIds,
      Predicate<String> isReusable)
      throws IOException {
    ContentObjects.storeContent(
        objects, name, content, () -> "at-" + epochMillis + "-" + uniqueIds.get(), isReusable);
  }

  /**
   * Deletes the old copies that no definition in the store needs. It throws if one of {@code
   * requiredDefinitions} is missing, as during a restore. Reading those first usually saves a
   * listing of all jobs' objects.
   */
  public void deleteUnusedJars(Collection<String> requiredDefinitions, long epochMillis)
      throws IOException {
    Map<String, List<String>> copiesByJar = new TreeMap<>();
    objects.listObjects(PREFIX).stream()
        .map(ObjectInfo::name)
        .filter(COPY_PATTERN.asMatchPredicate()) // The store may also hold a user's files.
        .filter(copy -> epochMillis - parseUploadMillis(copy) > RETENTION.toMillis())
        .sorted(Comparator.comparingLong(JarStore::parseUploadMillis))
        .forEach(
            copy ->
                copiesByJar
                    .computeIfAbsent(ContentObjects.getLogicalName(copy), _ -> new ArrayList<>())
                    .add(copy));
    Set<String> unusedJars = new HashSet<>(copiesByJar.keySet());
    if (unusedJars.isEmpty()) return;
    removeUsedJars(unusedJars, requiredDefinitions);
    if (!unusedJars.isEmpty())
      removeUsedJars(unusedJars, ContentObjects.listNames(objects, JobRecord.JOBS_PREFIX));
    List<String> garbage = new ArrayList<>();
    for (Map.Entry<String, List<String>> entry : copiesByJar.entrySet()) {
      String jar = entry.getKey();
      List<String> copies = entry.getValue();
      garbage.addAll(unusedJars.contains(jar) ? copies : findRedundantCopies(jar, copies));
    }
    if (!garbage.isEmpty()) objects.deleteObjects(garbage);
  }

  /** Returns the {@code copies} that precede the last intact one. */
  private List<String> findRedundantCopies(String jar, List<String> copies) throws IOException {
    int index = copies.size() - 1;
    while (index > 0 && !ContentObjects.isIntact(objects, copies.get(index), jar)) index--;
    return copies.subList(0, index);
  }

  /** Throws if a definition cannot be read, because it may need any jar. */
  private void removeUsedJars(Set<String> jars, Collection<String> names) throws IOException {
    for (String name : names) {
      if (name.contains("/" + JobRecord.DEFINITION_PREFIX))
        jars.remove(JobRecord.readDefinition(objects, name).jarObject());
    }
  }

  /** Returns 0 for a copy of an earlier revision. */
  private static long parseUploadMillis(String copyName) {
    Matcher matcher = TIME_PATTERN.matcher(copyName);
    return matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
  }
}
