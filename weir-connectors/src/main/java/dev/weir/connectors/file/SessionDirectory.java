package dev.weir.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.weir.api.sink.FencedException;
import dev.weir.api.sink.SessionContext;
import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The right to publish into a file system, with no lock (journal/directory-sink.md). A session
 * exposes output only by renaming an entry out of its own directory, which it creates exactly once.
 * A new session removes all other sessions' directories.
 *
 * <p>Invariant: once {@link #openSession} returns, no session that opened earlier can expose
 * anything. Of two that open at once, at least one sees the other, because each creates its
 * directory before it lists. A staged entry is renamed to trash before any of it is deleted, so it
 * is exposed whole or never.
 *
 * <p>The directory outlives its session, to refuse later sessions of lower epochs.
 */
public final class SessionDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(SessionDirectory.class);
  private static final Pattern SESSION_NAME =
      Pattern.compile("session-v1_(?<job>[^_]+)_(?<epoch>\\d+)_.+");
  private static final String TRASH_PREFIX = "trash-";

  private final Path stagingRoot;
  private final Path directory;
  private final String jobDigest;
  private final long epoch;

  private SessionDirectory(Path stagingRoot, SessionContext context) {
    this.stagingRoot = stagingRoot;
    jobDigest = UUID.nameUUIDFromBytes(context.getJobId().getBytes(UTF_8)).toString();
    epoch = context.getEpoch();
    directory =
        stagingRoot.resolve("session-v1_" + jobDigest + "_" + epoch + "_" + UUID.randomUUID());
  }

  /** Fences all other sessions under {@code stagingRoot}, and removes what they have staged. */
  public static SessionDirectory openSession(Path stagingRoot, SessionContext context)
      throws IOException {
    SessionDirectory session = new SessionDirectory(stagingRoot, context);
    DurableFiles.createDirectories(stagingRoot);
    Files.createDirectory(session.directory);
    try {
      session.fenceOtherSessions(context);
    } catch (IOException exception) {
      session.removeSession(session.directory);
      throw exception;
    }
    session.deleteTrash();
    return session;
  }

  /** Returns the path at which to stage an entry. It cannot be created after fencing. */
  public Path resolveEntry(String name) {
    return directory.resolve(name);
  }

  /**
   * Exposes a staged entry, whose content is durable, as {@code target}; durably and atomically.
   */
  public void publishEntry(Path stagedEntry, Path target) throws IOException {
    Files.move(stagedEntry, target, ATOMIC_MOVE);
    DurableFiles.syncDirectory(target.resolveSibling(""));
  }

  /** Returns {@code cause} with the output's name, as a {@link FencedException} after fencing. */
  public IOException convertWriteFailure(Path output, IOException cause) {
    if (cause instanceof NoSuchFileException || Files.notExists(directory)) {
      return new FencedException(
          "The session of epoch %d on output %s was replaced, or its staging directory was removed"
              .formatted(epoch, output),
          cause);
    }
    return DurableFiles.describeWriteFailure(output, cause);
  }

  /** Discards what this session has staged. Failures are left to the next session. */
  public void discardEntries() {
    try {
      moveEntriesToTrash(directory);
      deleteTrash();
    } catch (IOException exception) {
      LOGGER.warn("Cannot discard the staged output in {}: {}", directory, exception.toString());
    }
  }

  private void fenceOtherSessions(SessionContext context) throws IOException {
    List<Path> entries = DurableFiles.listEntries(stagingRoot);
    // The epoch check follows the listing, so every listed session of this job is at most as new.
    context.checkEpoch();
    if (Files.notExists(directory)) {
      throw new FencedException("A later session has opened on " + stagingRoot);
    }
    List<Path> sessions = entries.stream().filter(entry -> !isTrash(entry)).toList();
    for (Path session : sessions) checkNotNewer(session);
    for (Path session : sessions) {
      if (!session.equals(directory) && Files.isDirectory(session)) removeSession(session);
    }
  }

  private void checkNotNewer(Path session) throws FencedException {
    Matcher name = SESSION_NAME.matcher(String.valueOf(session.getFileName()));
    if (!name.matches() || !name.group("job").equals(jobDigest)) return;
    if (Long.parseLong(name.group("epoch")) > epoch) {
      throw new FencedException(
          "Epoch %d cannot open %s, which epoch %s has opened"
              .formatted(epoch, stagingRoot, name.group("epoch")));
    }
  }

  /**
   * Renaming the session's directory would not fence it: a rename that has already resolved the
   * directory, in the kernel or in an NFS client's cache, would still succeed.
   */
  private void removeSession(Path session) throws IOException {
    while (true) {
      moveEntriesToTrash(session);
      try {
        Files.deleteIfExists(session);
        return;
      } catch (DirectoryNotEmptyException _) {
        LOGGER.debug("Session {} staged another entry while it was being fenced", session);
      }
    }
  }

  private void moveEntriesToTrash(Path session) throws IOException {
    for (Path entry : DurableFiles.listEntries(session)) {
      try {
        Files.move(entry, stagingRoot.resolve(TRASH_PREFIX + UUID.randomUUID()), ATOMIC_MOVE);
      } catch (NoSuchFileException _) {
        LOGGER.debug("Staged entry {} was published or discarded by another session", entry);
      }
    }
  }

  private void deleteTrash() throws IOException {
    for (Path entry : DurableFiles.listEntries(stagingRoot)) {
      try {
        if (isTrash(entry)) DurableFiles.deleteRecursively(entry);
      } catch (IOException exception) {
        LOGGER.warn("Cannot delete {}; the next session retries: {}", entry, exception.toString());
      }
    }
  }

  private static boolean isTrash(Path entry) {
    return String.valueOf(entry.getFileName()).startsWith(TRASH_PREFIX);
  }
}
