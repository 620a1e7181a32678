package dev.weir.cli.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.ConfigurationException;
import dev.weir.cli.console.CommandException;
import dev.weir.cli.console.ExitCode;
import dev.weir.cli.http.ApiMessages.Generation;
import dev.weir.cli.http.ApiMessages.LatestCheckpoint;
import dev.weir.cli.http.ApiMessages.Rescale;
import dev.weir.cli.http.ApiMessages.Savepoint;
import dev.weir.cli.job.JobJar;
import dev.weir.client.internal.ReadRoutes;
import dev.weir.runtime.checkpoint.ScheduledSavepoints;
import dev.weir.runtime.control.BackupRequest;
import dev.weir.runtime.control.BackupResult;
import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.control.ErasureRequest;
import dev.weir.runtime.control.ErasureResult;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.SavepointSchedule;
import dev.weir.runtime.security.ClusterCredentials;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The operations of the HTTP API. Each blocks until it is complete, across failovers, and throws
 * {@link CommandException} when it is refused. Not thread-safe.
 */
public final class ApiClient implements AutoCloseable {
  private static final byte[] NO_BODY = {};

  private final LeaderClient leader;

  /** {@code urlSource} is asked at each search, since a restarted coordinator may have moved. */
  public ApiClient(
      Supplier<List<String>> urlSource, Path credentialsDirectory, Duration leaderTimeout)
      throws IOException {
    leader =
        new LeaderClient(
            urlSource, ClusterCredentials.loadCredentials(credentialsDirectory), leaderTimeout);
  }

  public ClusterStatus getStatus() {
    return getResource("/status", ClusterStatus.class);
  }

  public JobStatus getJob(String jobName) {
    return getResource(getJobPath(jobName), JobStatus.class);
  }

  public JobSubmission getSubmission(String jobName) {
    return getResource(getJobPath(jobName) + "/submission", JobSubmission.class);
  }

  public LatestCheckpoint locateLatestCheckpoint(String jobName) {
    return getResource(getJobPath(jobName) + "/latest-checkpoint", LatestCheckpoint.class);
  }

  public ReadRoutes getReadRoutes(String jobName) {
    return getResource(getJobPath(jobName) + "/read-routes", ReadRoutes.class);
  }

  public String findLeaderUrl() {
    getStatus();
    return leader.getLeaderUrl().orElseThrow();
  }

  public void uploadJar(JobJar jar) {
    leader.sendRequest("PUT", "/" + jar.getObjectName(), jar.getContent());
  }

  public byte[] fetchJar(String objectName) {
    return leader.sendRequest("GET", "/" + objectName, NO_BODY);
  }

  public void submitJob(JobSubmission submission) {
    postSubmission("/jobs", submission);
  }

  public void upgradeJob(JobSubmission submission) {
    postSubmission(getJobPath(submission.name()) + "/upgrade", submission);
  }

  private void postSubmission(String path, JobSubmission submission) {
    byte[] body = encodeJson(submission);
    if (body.length > ApiRoutes.MAX_JSON_BYTES) {
      throw new ConfigurationException("The job's flags and files exceed the limit of 32 MiB");
    }
    leader.sendChange("POST", path + createGenerationQuery(submission.name()), body);
  }

  /** With the generation, no attempt of a request takes effect after a later command. */
  private String createGenerationQuery(String jobName) {
    try {
      return "?generation="
          + getResource(getJobPath(jobName) + "/generation", Generation.class).generation();
    } catch (CommandException exception) {
      // A leader of an earlier revision lacks the route.
      if (exception.getExitCode() == ExitCode.NOT_FOUND) return "";
      throw exception;
    }
  }

  /** After a failover the job may have two new savepoints; the later one is returned. */
  public long createSavepoint(String jobName) {
    return parseSavepoint(postRequest(getJobPath(jobName) + "/savepoints"));
  }

  /** Takes a savepoint that {@link #releaseSavepoints} deletes, unless others need it too. */
  public long createSavepoint(String jobName, String ownerId) {
    return parseSavepoint(postRequest(getJobPath(jobName) + "/savepoints?owner=" + ownerId));
  }

  public void releaseSavepoints(String jobName, String ownerId) {
    leader.sendRequest("DELETE", getJobPath(jobName) + "/savepoints?owner=" + ownerId, NO_BODY);
  }

  public void deleteSavepoint(String jobName, long savepoint) {
    boolean existed = getJob(jobName).savepoints().contains(savepoint);
    try {
      leader.sendRequest("DELETE", getJobPath(jobName) + "/savepoints/" + savepoint, NO_BODY);
    } catch (CommandException exception) {
      // An attempt before a failover may have deleted it.
      if (!existed || exception.getExitCode() != ExitCode.NOT_FOUND) throw exception;
    }
  }

  public ScheduledSavepoints getSchedule(String jobName) {
    return getResource(getJobPath(jobName) + "/schedule", ScheduledSavepoints.class);
  }

  /** A null {@code schedule} ends it. */
  public void setSchedule(String jobName, @Nullable SavepointSchedule schedule) {
    String path = getJobPath(jobName) + "/schedule";
    if (schedule == null) leader.sendRequest("DELETE", path, NO_BODY);
    else leader.sendRequest("PUT", path, encodeJson(schedule));
  }

  /** A repetition after a failover continues the copy. */
  public BackupResult createBackup(String jobName, BackupRequest request) {
    return ApiJson.parseResponse(
        leader.sendRequest("POST", getJobPath(jobName) + "/backups", encodeJson(request)),
        BackupResult.class);
  }

  /** A null {@code checkpoint} selects the latest backup. */
  public JobSubmission getBackupSubmission(String backupName, @Nullable Long checkpoint) {
    String query = checkpoint == null ? "" : "?checkpoint=" + checkpoint;
    return getResource(
        "/backups/" + encodeSegment(backupName) + "/submission" + query, JobSubmission.class);
  }

  public long stopJob(String jobName) {
    return parseSavepoint(leader.sendChange("POST", getJobPath(jobName) + "/stop", NO_BODY));
  }

  public void cancelJob(String jobName) {
    leader.sendChange("POST", getJobPath(jobName) + "/cancel", NO_BODY);
  }

  public void deleteJob(String jobName) {
    leader.sendChange("DELETE", getJobPath(jobName) + createGenerationQuery(jobName), NO_BODY);
  }

  public ErasureResult eraseKey(String jobName, ErasureRequest request) {
    return ApiJson.parseResponse(
        leader.sendChange("POST", getJobPath(jobName) + "/erasures", encodeJson(request)),
        ErasureResult.class);
  }

  public void rescaleJob(String jobName, int parallelism) {
    leader.sendChange(
        "POST", getJobPath(jobName) + "/rescale", encodeJson(new Rescale(parallelism)));
  }

  public void drainWorker(String workerName) {
    postRequest("/workers/" + encodeSegment(workerName) + "/drain");
  }

  @Override
  public void close() {
    leader.close();
  }

  private <T> T getResource(String path, Class<T> type) {
    return ApiJson.parseResponse(leader.sendRequest("GET", path, NO_BODY), type);
  }

  private byte[] postRequest(String path) {
    return leader.sendRequest("POST", path, NO_BODY);
  }

  private static long parseSavepoint(byte[] json) {
    return ApiJson.parseResponse(json, Savepoint.class).savepoint();
  }

  private static byte[] encodeJson(Object value) {
    return ApiJson.formatJson(value).getBytes(UTF_8);
  }

  private static String getJobPath(String jobName) {
    return "/jobs/" + encodeSegment(jobName);
  }

  private static String encodeSegment(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }
}
