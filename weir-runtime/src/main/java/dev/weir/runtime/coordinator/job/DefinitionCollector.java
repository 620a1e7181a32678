package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.checkpoint.CheckpointLog;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.JobSpec;
import dev.weir.runtime.collection.ObjectAudit;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.state.storage.ContentObjects;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectStore;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes a job's replaced and refused definitions. One stays while the record retains a checkpoint
 * that it may have saved or published, because a continuation checks its output. Runs in the
 * leader's event loop.
 *
 * <p>Invariant: once a leader has decided to delete a copy, no record gets that copy's logical
 * name, and a leader deletes no copy of a later term. So no deletion, however late, affects a later
 * submission.
 */
public final class DefinitionCollector {
  private static final Logger LOG = LoggerFactory.getLogger(DefinitionCollector.class);
  private static final Duration RETRY_DELAY = Duration.ofMinutes(1);
  private static final Pattern COPY_PATTERN =
      Pattern.compile("/term-(\\d{1,18})-from-(\\d{1,18})-");
  private static final String GENERATION_SEPARATOR = "-";

  private final JobContext job;

  /** Unlike {@link JobContext#objects}, it counts no request for a checkpoint. */
  private final ObjectStore objects;

  /** The last checkpoint that a definition can have saved, unless this term has replaced it. */
  private final long claimedCheckpoint;

  private final Map<String, Long> lastCheckpointsByDefinition = new HashMap<>();
  private List<String> copyNames = List.of();
  private boolean needsListing = true;
  private boolean isRunning;
  private int submissionCount;

  /** Whether the store had a manifest after the saved one. The record may then be a backup. */
  private boolean hasUnrecordedManifest;

  /** The suffix of the logical names that were created since the latest deletion began. */
  private @Nullable String generationId;

  /** Completes with whether the latest step has succeeded. */
  private CompletableFuture<Boolean> latestStep = CompletableFuture.completedFuture(true);

  DefinitionCollector(JobContext job) {
    this.job = job;
    objects =
        job.leader().platform().objects().withPrefix(JobRecord.getPrefix(job.getRecord().id()));
    claimedCheckpoint = getSavedNumber(job.getRecord());
  }

  /**
   * Stores {@code definition}, and passes its logical name to {@code command}. No deletion starts
   * until the command's future is complete.
   */
  <T> CompletableFuture<T> storeDefinition(
      JobDefinition definition, Function<String, CompletableFuture<T>> command) {
    byte[] content = JobRecord.DEFINITION_FORMAT.encodeDocument(definition);
    String name = selectName(content);
    boolean isCurrent = isCurrent(name);
    long firstCheckpoint = job.getRecord().checkpoints().getPublishedNumber() + 1;
    String label = "term-" + job.leader().term() + "-from-" + firstCheckpoint + "-";
    submissionCount++;
    return job.callSnapshotStore(
            () -> {
              ContentObjects.storeContent(
                  job.createRetryingObjects(),
                  name,
                  content,
                  () -> label + job.leader().platform().scheduler().createUniqueId(),
                  _ -> isCurrent);
              return name;
            })
        .thenCompose(command)
        .whenComplete(
            (_, _) -> {
              submissionCount--;
              needsListing = true;
            });
  }

  /** Equal definitions get the same name, so an equal request is recognized. */
  private String selectName(byte[] definition) {
    String contentName = JobRecord.DEFINITION_PREFIX + ContentObjects.computeDigest(definition);
    JobRecord record = job.getRecord();
    Optional<String> recordedName =
        Stream.concat(
                Stream.ofNullable(record.configuration()),
                Stream.ofNullable(record.spec().target()).map(JobSpec.Target::configuration))
            .map(JobRecord.Configuration::definitionObject)
            .filter(name -> getContentName(name).equals(contentName))
            .findFirst();
    if (recordedName.isPresent()) return recordedName.get();
    if (generationId == null) generationId = job.leader().platform().scheduler().createUniqueId();
    return contentName + GENERATION_SEPARATOR + generationId;
  }

  /** Returns a logical name or a copy's name up to the end of its digest. */
  private static String getContentName(String name) {
    return name.replaceFirst(GENERATION_SEPARATOR + ".*", "");
  }

  private boolean isCurrent(String definitionName) {
    JobRecord.Configuration configuration = job.getRecord().configuration();
    return configuration != null && configuration.definitionObject().equals(definitionName);
  }

  /** Records that the configuration of {@code record} is about to be replaced. */
  void recordReplacement(JobRecord record) {
    JobRecord.Configuration configuration = record.configuration();
    if (configuration != null)
      lastCheckpointsByDefinition.put(configuration.definitionObject(), getSavedNumber(record));
  }

  void collectIfDue() {
    if (isRunning || submissionCount > 0) return;
    if (needsListing) {
      needsListing = false;
      runStep(
          () -> objects.listObjects(JobRecord.DEFINITION_PREFIX),
          copies -> copyNames = copies.stream().map(ObjectInfo::name).toList());
    } else if (!findGarbage().isEmpty()) {
      runStep(() -> new ObjectAudit(objects).listNames(), this::deleteGarbage);
    }
  }

  /** Runs the steps that are due without waiting for ticks, until none is left or one fails. */
  public CompletableFuture<Void> finishCollection() {
    collectIfDue();
    CompletableFuture<Void> completed = CompletableFuture.completedFuture(null);
    return isRunning
        ? latestStep.thenCompose(hasSucceeded -> hasSucceeded ? finishCollection() : completed)
        : completed;
  }

  /** The record of a copied cluster does not know which definitions the original needs. */
  private void deleteGarbage(Collection<String> dataNames) {
    // The name of a restore point has a later number than its checkpoint.
    CheckpointRef saved = job.getRecord().checkpoints().saved();
    long savedNumber =
        saved == null ? 0 : ObjectNames.parseCheckpoint(saved.manifestObject()).orElse(0);
    hasUnrecordedManifest =
        dataNames.stream()
            .filter(ObjectNames::isManifestName)
            .filter(name -> ObjectNames.parseEpoch(name).orElseThrow() > 0)
            .anyMatch(name -> ObjectNames.parseCheckpoint(name).orElseThrow() > savedNumber);
    List<String> garbage = findGarbage();
    if (garbage.isEmpty()) return;
    if (ObjectAudit.findLaterManifest(dataNames, job.getRecord()).isPresent()) {
      copyNames = List.of();
      return;
    }
    generationId = null;
    runStep(
        () -> {
          objects.deleteObjects(garbage);
          return true;
        },
        _ -> copyNames = copyNames.stream().filter(name -> !garbage.contains(name)).toList());
  }

  private List<String> findGarbage() {
    if (submissionCount > 0
        || job.store().hasPendingChanges()
        || job.getRecord().spec().target() != null) return List.of();
    // A needed copy may be damaged, so all copies of its definition stay.
    List<String> neededDefinitions =
        copyNames.stream().filter(this::isNeeded).map(DefinitionCollector::getContentName).toList();
    return copyNames.stream()
        .filter(name -> !neededDefinitions.contains(getContentName(name)))
        .toList();
  }

  private boolean isNeeded(String copyName) {
    String definitionName = ContentObjects.getLogicalName(copyName);
    Matcher label = COPY_PATTERN.matcher(copyName);
    boolean hasLabel = label.find(); // Earlier revisions wrote none.
    if (isCurrent(definitionName)
        || (hasLabel && Long.parseLong(label.group(1)) > job.leader().term())) return true;
    // Failed attempts raise the epoch of a backup, so only a publication proves the record current.
    if (hasUnrecordedManifest
        && job.getRecord().checkpoints().getPublishedNumber() <= claimedCheckpoint) return true;
    long first = hasLabel ? Long.parseLong(label.group(2)) : 0;
    long last = lastCheckpointsByDefinition.getOrDefault(definitionName, claimedCheckpoint);
    CheckpointLog log = job.getRecord().getRetainedCheckpoints();
    return Stream.concat(
            Stream.ofNullable(log.published()),
            Stream.concat(log.unpublished().stream(), log.savepoints().stream()))
        .anyMatch(ref -> first <= ref.checkpoint() && ref.checkpoint() <= last);
  }

  private <T> void runStep(Callable<T> action, Consumer<T> resultHandler) {
    isRunning = true;
    CompletableFuture<Boolean> step = new CompletableFuture<>();
    latestStep = step;
    job.leader()
        .loop()
        .runBlocking(
            action,
            result -> {
              isRunning = false;
              resultHandler.accept(result);
              step.complete(true);
            },
            failure -> {
              LOG.debug(
                  "Cannot collect the definitions of job {}", job.getRecord().name(), failure);
              needsListing = true;
              job.leader().loop().scheduleEvent(RETRY_DELAY, () -> isRunning = false);
              step.complete(false);
            });
  }

  private static long getSavedNumber(JobRecord record) {
    CheckpointRef saved = record.checkpoints().saved();
    return saved == null ? 0 : saved.checkpoint();
  }
}
