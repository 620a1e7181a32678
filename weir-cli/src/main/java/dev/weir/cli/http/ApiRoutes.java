package dev.weir.cli.http;

import static dev.weir.cli.http.ApiServer.Access.PUBLIC;
import static dev.weir.cli.http.ApiServer.Access.VIEWER;

import dev.weir.api.ConfigurationException;
import dev.weir.api.internal.ParameterLimit;
import dev.weir.cli.console.CommandException;
import dev.weir.cli.console.ExitCode;
import dev.weir.cli.console.Ranges;
import dev.weir.cli.http.ApiMessages.LatestCheckpoint;
import dev.weir.cli.http.ApiMessages.Leadership;
import dev.weir.cli.http.ApiMessages.Rescale;
import dev.weir.cli.http.ApiMessages.Savepoint;
import dev.weir.cli.job.JobJar;
import dev.weir.cli.job.JobWatcher;
import dev.weir.runtime.control.ClockJumpDecisions;
import dev.weir.runtime.control.ClusterControl;
import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.control.ClusterStatus.CoordinatorStatus;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.state.KeyGroups;
import dev.weir.state.storage.ContentObjects;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The routes of docs/http-api.md. Until a coordinator is attached, they answer 503. */
public final class ApiRoutes {
  static final String PREFIX = "/api/v1";
  private static final int HEAP_BYTES_PER_JAR_BYTE = 5;
  static final int MAX_JSON_BYTES = 32 << 20;

  /** Starts an operation, whose result is the response. */
  @FunctionalInterface
  private interface Operation {
    CompletableFuture<?> startOperation(Context context) throws IOException;
  }

  private final ObjectStore objects;
  private final String snapshotLocation;
  private volatile @Nullable ClusterControl control;

  public ApiRoutes(ObjectStore objects, String snapshotLocation) {
    this.objects = objects;
    this.snapshotLocation = snapshotLocation;
  }

  /** The coordinator is attached last, because it is created with the server's URL. */
  public void attachControl(ClusterControl attachedControl) {
    control = attachedControl;
  }

  void addRoutes(RoutesConfig routes) {
    addReadRoute(routes, "/health", respondWith(_ -> readStatus(_ -> Map.of())), PUBLIC);
    addReadRoute(
        routes,
        "/health/leader",
        respondWith(_ -> readStatus(ApiRoutes::checkConfirmedLeader)),
        PUBLIC);
    addReadRoute(routes, "/", context -> DashboardFiles.sendFile(context, "index.html"), PUBLIC);
    addReadRoute(
        routes, "/dashboard/{file}", c -> DashboardFiles.sendFile(c, c.pathParam("file")), PUBLIC);

    addReadRoute(routes, "/metrics", this::sendMetrics, VIEWER);
    addReadRoute(
        routes, PREFIX + "/leader", respondWith(_ -> readStatus(ApiRoutes::getLeadership)), VIEWER);
    addReadRoute(
        routes, PREFIX + "/status", respondWith(_ -> readLeaderStatus(status -> status)), VIEWER);
    String job = PREFIX + "/jobs/{job}";
    addReadRoute(
        routes,
        job,
        respondWith(c -> readLeaderStatus(status -> JobWatcher.getJob(status, getJobName(c)))),
        VIEWER);

    routes.post(
        PREFIX + "/jobs",
        respondWith(c -> getControl().submitJob(readSubmission(c), readRequestId(c))));
    addReadRoute(
        routes, job + "/submission", respondWith(c -> getControl().getSubmission(getJobName(c))));
    addReadRoute(routes, job + "/latest-checkpoint", respondWith(this::locateLatestCheckpoint));
    routes.post(
        job + "/savepoints",
        respondWith(c -> getControl().createSavepoint(getJobName(c)).thenApply(Savepoint::new)));
    routes.delete(job + "/savepoints/{savepoint}", respondWith(this::deleteSavepoint));
    routes.post(
        job + "/stop",
        respondWith(c -> getControl().stopJob(getJobName(c)).thenApply(Savepoint::new)));
    routes.post(job + "/cancel", respondWith(c -> getControl().cancelJob(getJobName(c))));
    routes.post(job + "/rescale", respondWith(this::rescaleJob));
    routes.post(job + "/upgrade", respondWith(this::upgradeJob));
    routes.post(
        PREFIX + "/workers/{worker}/drain",
        respondWith(c -> getControl().drainWorker(c.pathParam("worker"))));
    routes.put(PREFIX + "/jars/{file}", this::storeJar);
    addReadRoute(routes, PREFIX + "/jars/{file}", this::sendJar);
  }

  /** Javalin would answer HEAD with 200, without calling the handler of GET. */
  private static void addReadRoute(
      RoutesConfig routes, String path, Handler handler, ApiServer.Access... access) {
    routes.get(path, handler, access);
    routes.head(path, handler, access);
  }

  static void sendJson(Context context, @Nullable Object value) {
    context
        .contentType("application/json; charset=utf-8")
        .result(ApiJson.formatJson(value == null ? Map.of() : value));
  }

  /** Holds no thread while the operation runs, since a savepoint or a drain may take minutes. */
  private static Handler respondWith(Operation operation) {
    return context -> {
      CompletableFuture<?> result = operation.startOperation(context);
      // The result arrives on the coordinator's control thread, which must not write to a socket.
      context.future(
          () -> result.whenCompleteAsync((_, _) -> {}).thenAccept(v -> sendJson(context, v)));
    };
  }

  private ClusterControl getControl() {
    ClusterControl current = control;
    if (current == null) {
      throw new CommandException(ExitCode.UNAVAILABLE, "This coordinator is starting");
    }
    return current;
  }

  private <T> CompletableFuture<T> readStatus(Function<ClusterStatus, T> view) {
    return getControl().getStatus().thenApply(view);
  }

  private <T> CompletableFuture<T> readLeaderStatus(Function<ClusterStatus, T> view) {
    return readStatus(
        status -> {
          if (status.isLeader()) return view.apply(status);
          throw createNotLeaderException();
        });
  }

  private static Map<String, String> checkConfirmedLeader(ClusterStatus status) {
    if (status.isConfirmedLeader()) return Map.of();
    throw createNotLeaderException();
  }

  private static CommandException createNotLeaderException() {
    return new CommandException(
        ExitCode.UNAVAILABLE, "This coordinator is not the leader, or cannot confirm that it is");
  }

  private static Leadership getLeadership(ClusterStatus status) {
    return new Leadership(
        status.isConfirmedLeader(),
        status.isUnconfirmed(),
        status.term(),
        status.coordinators().stream()
            .filter(CoordinatorStatus::isLeader)
            .map(CoordinatorStatus::httpAddress)
            .findFirst()
            .orElse(""));
  }

  private CompletableFuture<LatestCheckpoint> locateLatestCheckpoint(Context context) {
    return getControl()
        .locateLatestCheckpoint(getJobName(context))
        .thenApply(location -> new LatestCheckpoint(snapshotLocation, location));
  }

  private CompletableFuture<Void> deleteSavepoint(Context context) {
    String savepoint = context.pathParam("savepoint");
    if (!savepoint.matches("\\d{1,18}")) {
      throw new ConfigurationException("Invalid savepoint: expected a checkpoint number");
    }
    return getControl().deleteSavepoint(getJobName(context), Long.parseLong(savepoint));
  }

  private CompletableFuture<Void> rescaleJob(Context context) throws IOException {
    Rescale request = ApiJson.parseStrictly(readJson(context), Rescale.class);
    Ranges.checkRange("parallelism", request.parallelism(), 1, KeyGroups.COUNT);
    return getControl()
        .rescaleJob(getJobName(context), request.parallelism(), readRequestId(context));
  }

  private CompletableFuture<Void> upgradeJob(Context context) throws IOException {
    JobSubmission submission = readSubmission(context);
    if (!submission.name().equals(getJobName(context)) || submission.origin() != null) {
      throw new ConfigurationException(
          "Invalid request body: name must be that of the path, and origin must be null or absent");
    }
    return getControl().upgradeJob(submission, readRequestId(context));
  }

  private static @Nullable String readRequestId(Context context) {
    String requestId = context.queryParam("request_id");
    if (requestId != null && !requestId.matches("[A-Za-z0-9-]{1,36}"))
      throw new ConfigurationException(
          "Invalid request_id: expected 1 to 36 letters, digits or '-'");
    return requestId;
  }

  private static JobSubmission readSubmission(Context context) throws IOException {
    JobSubmission submission = ApiJson.parseStrictly(readJson(context), JobSubmission.class);
    JobDefinition definition = submission.definition();
    boolean isComplete =
        Stream.of(definition, submission.settings()).allMatch(Objects::nonNull)
            && Stream.of(
                    definition.jobType(),
                    definition.flags(),
                    definition.workingDirectory(),
                    definition.files())
                .allMatch(Objects::nonNull)
            && !definition.flags().containsValue(null)
            && !definition.files().containsValue(null)
            && !submission.settings().clockJumpDecisions().containsValue(null)
            && (submission.origin() == null || submission.origin().jobName() != null);
    if (!isComplete) {
      throw new ConfigurationException(
          "Invalid request body: only jar_object and origin may be null or absent");
    }
    if (definition.jarObject() != null) JobJar.checkObjectName(definition.jarObject());
    submission.settings().clockJumpDecisions().keySet().forEach(ClockJumpDecisions::checkKey);
    return submission;
  }

  /** One jar at a time is on the heap, in up to three copies. */
  private synchronized void storeJar(Context context) throws IOException {
    String objectName = getJarObjectName(context);
    JobJar jar = new JobJar(readJar(context));
    if (!jar.getObjectName().equals(objectName)) {
      throw new ConfigurationException(
          "The body's SHA-256 gives the name %s, not %s"
              .formatted(jar.getObjectName(), objectName));
    }
    jar.storeJar(objects);
    sendJson(context, null);
  }

  private static byte[] readJson(Context context) throws IOException {
    long byteCount = context.req().getContentLengthLong();
    int maxByteCount = (int) Math.min(MAX_JSON_BYTES, ParameterLimit.DEFINITION_BYTES.getLimit());
    if (byteCount > maxByteCount && byteCount <= MAX_JSON_BYTES) {
      discardBody(context);
      JobDefinition.checkEncodedBytes(byteCount);
    }
    return readBody(context, byteCount > MAX_JSON_BYTES ? MAX_JSON_BYTES : maxByteCount);
  }

  /** A client reads the response only after it has sent the body. */
  private static void discardBody(Context context) throws IOException {
    context.bodyInputStream().transferTo(OutputStream.nullOutputStream());
  }

  private static byte[] readJar(Context context) throws IOException {
    long byteCount = context.req().getContentLengthLong();
    int maxByteCount =
        (int)
            Math.min(JobJar.MAX_BYTES, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_JAR_BYTE);
    if (byteCount <= maxByteCount || byteCount > JobJar.MAX_BYTES)
      return readBody(context, maxByteCount);
    discardBody(context);
    throw new ConfigurationException(
        "The jar has %d MiB, and the coordinator's heap suffices for %d MiB. Start the coordinators with WEIR_JAVA_OPTIONS=-Xmx2g."
            .formatted(Math.ceilDiv(byteCount, 1 << 20), maxByteCount >> 20));
  }

  /** Writes the response before it releases the lock of {@link #storeJar}, to bound the heap. */
  private synchronized void sendJar(Context context) throws IOException {
    try {
      byte[] content = ContentObjects.readContent(objects, getJarObjectName(context));
      context.contentType("application/java-archive").outputStream().write(content);
    } catch (ObjectNotFoundException exception) {
      throw new CommandException(ExitCode.NOT_FOUND, String.valueOf(exception.getMessage()));
    }
  }

  private void sendMetrics(Context context) {
    CompletableFuture<ClusterStatus> status = getControl().getStatus();
    context.future(
        () ->
            status
                .thenApplyAsync(ClusterMetrics::formatMetrics)
                .thenAccept(text -> context.contentType(ClusterMetrics.CONTENT_TYPE).result(text)));
  }

  private static byte[] readBody(Context context, int maxByteCount) throws IOException {
    if (context.req().getContentLengthLong() <= maxByteCount) {
      byte[] body = context.bodyInputStream().readNBytes(maxByteCount + 1);
      if (body.length <= maxByteCount) return body;
    }
    throw new HttpResponseException(
        HttpStatus.CONTENT_TOO_LARGE.getCode(),
        "The request body exceeds the limit of %d MiB".formatted(maxByteCount >> 20));
  }

  private static String getJobName(Context context) {
    return context.pathParam("job");
  }

  private static String getJarObjectName(Context context) {
    return JobJar.checkObjectName("jars/" + context.pathParam("file"));
  }
}
