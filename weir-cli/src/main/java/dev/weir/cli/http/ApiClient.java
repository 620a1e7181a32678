package dev.weir.cli.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.ConfigurationException;
import dev.weir.cli.http.ApiMessages.LatestCheckpoint;
import dev.weir.cli.http.ApiMessages.Rescale;
import dev.weir.cli.http.ApiMessages.Savepoint;
import dev.weir.cli.http.LeaderClient.OutcomeResolver;
import dev.weir.cli.job.JobJar;
import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.security.ClusterCredentials;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The operations of the HTTP API. Each blocks until it is complete, across failovers, and throws
 * {@link dev.weir.cli.console.CommandException} when it is refused. Not thread-safe.
 */
public final class ApiClient implements AutoCloseable {
  private static final byte[] NO_BODY = {};

  private final LeaderClient leader;

  /** {@code urlSource} is asked at each search, since a restarted coordinator may have moved. */
  public ApiClient(
      Supplier<List<String>> urlSource, Path credentialsDirectory, Duration leaderTimeout)
      throws IOException {
    leader =
        new LeaderClient(urlSource, ClusterCredentials.load(credentialsDirectory), leaderTimeout);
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

  public String findLeaderUrl() {
    getStatus();
    return leader.getLeaderUrl().orElseThrow();
  }

  public void uploadJar(JobJar jar) {
    leader.sendRequest("PUT", "/" + jar.getObjectName(), jar.getContent(), OutcomeResolver.NONE);
  }

  public byte[] fetchJar(String objectName) {
    return leader.sendRequest("GET", "/" + objectName, NO_BODY, OutcomeResolver.NONE);
  }

  public void submitJob(JobSubmission submission) {
    byte[] body = encodeJson(submission);
    if (body.length > ApiRoutes.MAX_JSON_BYTES) {
      throw new ConfigurationException("The job's flags and files exceed the limit of 32 MiB");
    }
    Predicate<JobStatus> isSubmitted =
        job ->
            job.state().isActive()
                && job.settings().equals(submission.settings())
                && ApiJson.formatJson(getSubmission(job.name()).definition())
                    .equals(ApiJson.formatJson(submission.definition()));
    leader.sendRequest("POST", "/jobs", body, resolveByStatus(submission.name(), isSubmitted));
  }

  /** After a failover the job may have two new savepoints; the later one is returned. */
  public long createSavepoint(String jobName) {
    return parseSavepoint(postRequest(getJobPath(jobName) + "/savepoints", OutcomeResolver.NONE));
  }

  public void deleteSavepoint(String jobName, long savepoint) {
    leader.sendRequest(
        "DELETE",
        getJobPath(jobName) + "/savepoints/" + savepoint,
        NO_BODY,
        resolveByStatus(jobName, job -> !job.savepoints().contains(savepoint)));
  }

  public long stopJob(String jobName) {
    OutcomeResolver resolver =
        () ->
            Optional.of(getJob(jobName))
                .filter(job -> job.state() == JobState.STOPPED)
                .map(job -> encodeJson(new Savepoint(job.latestCheckpoint())));
    return parseSavepoint(postRequest(getJobPath(jobName) + "/stop", resolver));
  }

  public void cancelJob(String jobName) {
    postRequest(
        getJobPath(jobName) + "/cancel",
        resolveByStatus(jobName, job -> job.state() == JobState.CANCELLED));
  }

  public void rescaleJob(String jobName, int parallelism) {
    leader.sendRequest(
        "POST",
        getJobPath(jobName) + "/rescale",
        encodeJson(new Rescale(parallelism)),
        resolveByStatus(jobName, job -> job.settings().parallelism() == parallelism));
  }

  public void drainWorker(String workerName) {
    postRequest("/workers/" + encodeSegment(workerName) + "/drain", OutcomeResolver.NONE);
  }

  @Override
  public void close() {
    leader.close();
  }

  private <T> T getResource(String path, Class<T> type) {
    return ApiJson.parseResponse(
        leader.sendRequest("GET", path, NO_BODY, OutcomeResolver.NONE), type);
  }

  private byte[] postRequest(String path, OutcomeResolver resolver) {
    return leader.sendRequest("POST", path, NO_BODY, resolver);
  }

  private OutcomeResolver resolveByStatus(String jobName, Predicate<JobStatus> hasTakenEffect) {
    return () ->
        getStatus().jobs().stream()
            .filter(job -> job.name().equals(jobName) && hasTakenEffect.test(job))
            .findFirst()
            .map(_ -> NO_BODY);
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
