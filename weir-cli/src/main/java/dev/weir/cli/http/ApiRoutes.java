package dev.weir.cli.http;

import static dev.weir.cli.http.ApiServer.Access.PUBLIC;
import static dev.weir.cli.http.ApiServer.Access.READER;
import static dev.weir.cli.http.ApiServer.Access.VIEWER;
import static dev.weir.cli.http.RequestFields.ANY_QUERY;
import static dev.weir.cli.http.RequestFields.BODY;
import static dev.weir.cli.http.RequestFields.CHECKPOINT;
import static dev.weir.cli.http.RequestFields.GENERATION;
import static dev.weir.cli.http.RequestFields.OWNER;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.ConfigurationException;
import dev.weir.api.internal.ParameterLimit;
import dev.weir.cli.console.CommandException;
import dev.weir.cli.console.ExitCode;
import dev.weir.cli.console.Ranges;
import dev.weir.cli.http.ApiMessages.Generation;
import dev.weir.cli.http.ApiMessages.LatestCheckpoint;
import dev.weir.cli.http.ApiMessages.Leadership;
import dev.weir.cli.http.ApiMessages.Rescale;
import dev.weir.cli.http.ApiMessages.Savepoint;
import dev.weir.cli.http.ByteBudget.Reservation;
import dev.weir.cli.http.HttpBodies.RequestBody;
import dev.weir.cli.http.RequestAttempts.Attempt;
import dev.weir.cli.job.JobJar;
import dev.weir.cli.job.JobWatcher;
import dev.weir.runtime.backup.BackupSet;
import dev.weir.runtime.control.BackupRequest;
import dev.weir.runtime.control.ClockJumpDecisions;
import dev.weir.runtime.control.ClusterControl;
import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.control.ClusterStatus.CoordinatorStatus;
import dev.weir.runtime.control.ErasureRequest;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.RequestTag;
import dev.weir.runtime.control.SavepointSchedule;
import dev.weir.state.KeyGroups;
import dev.weir.state.storage.ContentObjects;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HttpResponseException;
import io.javalin.security.RouteRole;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The routes of docs/http-api.md. Until a coordinator is attached, they answer 503. */
public final class ApiRoutes {
  static final String PREFIX = "/api/v1";
  private static final int HEAP_BYTES_PER_JAR_BYTE = 5;
  private static final int HEAP_BYTES_PER_JSON_BYTE = 10;
  static final int MAX_JSON_BYTES = 32 << 20;
  private static final String JSON_CONTENT_TYPE = "application/json; charset=utf-8";
  static final Duration ADMISSION_TIMEOUT = Duration.ofMinutes(5);

  /** Starts an operation, whose result is the response. */
  @FunctionalInterface
  private interface Operation {
    CompletableFuture<?> startOperation(Context context) throws IOException;
  }

  /** Starts an operation with the checked body of its request. */
  @FunctionalInterface
  private interface SubmissionOperation {
    CompletableFuture<?> startOperation(Context context, JobSubmission submission, RequestTag tag);
  }

  // A request reserves from these budgets in the order of their declaration.

  /** The JSON bodies whose operations are in progress, and hold the decoded content. */
  private final ByteBudget operationBudget;

  /** Admits one jar at a time, so that queued jars do not fill the queue of the next budget. */
  private final ByteBudget jarBudget;

  /** The heap for all copies of the bodies that are being transferred, decoded or encoded. */
  private final ByteBudget transferBudget;

  private final RequestAttempts attempts = new RequestAttempts();
  private final SharedStatus publicStatus =
      new SharedStatus(() -> getControl().getStatus(), Duration.ofMillis(100));
  private final SharedStatus tokenStatus =
      new SharedStatus(() -> getControl().getStatus(), Duration.ofMillis(20));
  private final ObjectStore objects;
  private final String snapshotLocation;
  private volatile @Nullable ClusterControl control;
  private volatile ObjLongConsumer<String> savepointListener = (_, _) -> {};

  public ApiRoutes(ObjectStore objects, String snapshotLocation) {
    this(objects, snapshotLocation, ADMISSION_TIMEOUT);
  }

  ApiRoutes(ObjectStore objects, String snapshotLocation, Duration admissionTimeout) {
    operationBudget = new ByteBudget(ParameterLimit.DEFINITION_BYTES.getLimit(), admissionTimeout);
    jarBudget = new ByteBudget(1, admissionTimeout);
    transferBudget = new ByteBudget(Runtime.getRuntime().maxMemory() / 2, admissionTimeout);
    this.objects = objects;
    this.snapshotLocation = snapshotLocation;
  }

  /** {@code listener} gets the job's name and the number of each savepoint before its reply. */
  public void setSavepointListener(ObjLongConsumer<String> listener) {
    savepointListener = listener;
  }

  /** The coordinator is attached last, because it is created with the server's URL. */
  public void attachControl(ClusterControl attachedControl) {
    control = attachedControl;
  }

  void addRoutes(RoutesConfig routes) {
    addReadRoute(
        routes,
        "/health",
        respondWith(_ -> publicStatus.readStatus().thenApply(_ -> Map.of())),
        PUBLIC);
    addReadRoute(
        routes,
        "/health/leader",
        respondWith(_ -> publicStatus.readStatus().thenApply(ApiRoutes::checkConfirmedLeader)),
        PUBLIC);
    addReadRoute(routes, "/", context -> DashboardFiles.sendFile(context, "index.html"), PUBLIC);
    addReadRoute(
        routes, "/dashboard/{file}", c -> DashboardFiles.sendFile(c, c.pathParam("file")), PUBLIC);

    addReadRoute(routes, "/metrics", this::sendMetrics, VIEWER);
    addReadRoute(
        routes, PREFIX + "/leader", respondWith(_ -> readStatus(ApiRoutes::getLeadership)), VIEWER);
    addReadRoute(routes, PREFIX + "/status", respondWith(this::readClusterStatus), VIEWER);
    String job = PREFIX + "/jobs/{job}";
    addReadRoute(routes, job, respondWith(this::readJobStatus), VIEWER);

    routes.post(
        PREFIX + "/jobs",
        respondToSubmission((_, submission, tag) -> getControl().submitJob(submission, tag)),
        BODY,
        GENERATION);
    addReadRoute(routes, job + "/generation", respondWith(this::getGeneration));
    addReadRoute(routes, job + "/submission", runOnOwnThread(this::sendSubmission));
    addReadRoute(routes, job + "/latest-checkpoint", respondWith(this::locateLatestCheckpoint));
    addReadRoute(
        routes, job + "/read-routes", c -> ReadRedirects.sendRoutes(c, getControl()), READER);
    addReadRoute(
        routes,
        job + "/reads/{read}",
        c -> ReadRedirects.redirectRead(c, getControl()),
        READER,
        ANY_QUERY);
    routes.delete(
        job, respondWith(c -> getControl().deleteJob(getJobName(c), readTag(c))), GENERATION);
    routes.post(job + "/savepoints", respondWith(this::createSavepoint), OWNER);
    routes.delete(
        job + "/savepoints",
        respondWith(c -> getControl().releaseSavepoints(getJobName(c), readOwner(c))),
        OWNER);
    routes.delete(job + "/savepoints/{savepoint}", respondWith(this::deleteSavepoint));
    addReadRoute(
        routes, job + "/schedule", respondWith(c -> getControl().getSchedule(getJobName(c))));
    routes.put(
        job + "/schedule",
        c ->
            respondToJson(
                c,
                SavepointSchedule.class,
                schedule -> getControl().setSchedule(getJobName(c), schedule)),
        BODY);
    routes.delete(
        job + "/schedule", respondWith(c -> getControl().setSchedule(getJobName(c), null)));
    routes.post(
        job + "/backups",
        c ->
            respondToJson(
                c,
                BackupRequest.class,
                request -> getControl().createBackup(getJobName(c), request)),
        BODY);
    addReadRoute(
        routes,
        PREFIX + "/backups/{backup}/submission",
        runOnOwnThread(this::sendBackupSubmission),
        CHECKPOINT);
    routes.post(
        job + "/erasures",
        c ->
            respondToJson(
                c,
                ErasureRequest.class,
                request -> getControl().eraseKey(getJobName(c), request, readTag(c))),
        BODY,
        GENERATION);
    routes.post(job + "/stop", respondWith(this::stopJob), GENERATION);
    routes.post(
        job + "/cancel",
        respondWith(c -> getControl().cancelJob(getJobName(c), readTag(c))),
        GENERATION);
    routes.post(
        job + "/rescale",
        c -> respondToJson(c, Rescale.class, request -> rescaleJob(c, request)),
        BODY,
        GENERATION);
    routes.post(job + "/upgrade", respondToSubmission(this::upgradeJob), BODY, GENERATION);
    routes.post(
        PREFIX + "/workers/{worker}/drain",
        respondWith(c -> getControl().drainWorker(c.pathParam("worker"))));
    routes.put(PREFIX + "/jars/{file}", runOnOwnThread(this::storeJar), BODY);
    addReadRoute(routes, PREFIX + "/jars/{file}", runOnOwnThread(this::sendJar));
  }

  /** Javalin would answer HEAD with 200, without calling the handler of GET. */
  private static void addReadRoute(
      RoutesConfig routes, String path, Handler handler, RouteRole... roles) {
    routes.get(path, handler, roles);
    routes.head(path, handler, roles);
  }

  static void sendJson(Context context, @Nullable Object value) {
    context
        .contentType(JSON_CONTENT_TYPE)
        .result(ApiJson.formatJson(value == null ? Map.of() : value));
  }

  /** Holds no thread while the operation runs, since a savepoint or a drain may take minutes. */
  private static Handler respondWith(Operation operation) {
    return context -> {
      CompletableFuture<?> result = operation.startOperation(context);
      context.future(() -> sendResult(context, result));
    };
  }

  private static CompletableFuture<Void> sendResult(Context context, CompletableFuture<?> result) {
    // The result arrives on the coordinator's control thread, which must not write to a socket.
    return result.whenCompleteAsync((_, _) -> {}).thenAccept(value -> sendJson(context, value));
  }

  private <T> void respondToJson(
      Context context, Class<T> type, Function<T, CompletableFuture<?>> operation) {
    startOnOwnThread(context, () -> sendResult(context, startWithJson(context, type, operation)));
  }

  /**
   * A large body may wait for memory, and only it names the job. Its default generation is still
   * the one at its arrival.
   */
  private Handler respondToSubmission(SubmissionOperation operation) {
    return context -> {
      CompletableFuture<Map<String, Long>> generations =
          control == null || HttpBodies.isSmall(context) ? null : getControl().getGenerations();
      respondToJson(
          context,
          JobSubmission.class,
          submission -> {
            String name = checkSubmission(submission).name();
            RequestTag tag = readTag(context);
            return operation.startOperation(
                context,
                submission,
                generations == null
                    ? tag
                    : tag.withDefaultGeneration(generations.join().getOrDefault(name, 0L)));
          });
    };
  }

  private static Handler runOnOwnThread(Handler handler) {
    return context ->
        startOnOwnThread(
            context,
            () -> {
              handler.handle(context);
              return CompletableFuture.allOf();
            });
  }

  /**
   * A request that waits for a budget or a client must not hold a thread of the server's pool. The
   * connection limit bounds the number of these threads.
   */
  private static void startOnOwnThread(
      Context context, Callable<CompletableFuture<Void>> response) {
    context.future(
        () ->
            CompletableFuture.completedFuture(context)
                .thenComposeAsync(
                    _ -> {
                      try {
                        return response.call();
                      } catch (Exception exception) {
                        throw new CompletionException(exception);
                      }
                    },
                    task -> Thread.ofPlatform().name("weir-http-transfer").daemon().start(task)));
  }

  private <T> CompletableFuture<?> startWithJson(
      Context context, Class<T> type, Function<T, CompletableFuture<?>> operation)
      throws Exception {
    RequestBody body = openJson(context);
    if (body.isSmall()) return operation.apply(ApiJson.parseStrictly(body.readContent(), type));
    Callable<Attempt> starter = () -> startAttempt(body, type, operation);
    String requestId = context.queryParam("request_id");
    return requestId == null
        ? starter.call().result()
        : attempts.joinOrStart(context.path() + "?" + requestId, body, starter);
  }

  private <T> Attempt startAttempt(
      RequestBody body, Class<T> type, Function<T, CompletableFuture<?>> operation)
      throws Exception {
    long byteCount = body.getExpectedByteCount();
    Reservation reservation = reserveBytes(body.context(), operationBudget, byteCount);
    try {
      Map.Entry<String, T> requestByDigest =
          callWithin(
              body.context(),
              transferBudget,
              byteCount * HEAP_BYTES_PER_JSON_BYTE,
              () -> {
                byte[] content = body.readContent();
                return Map.entry(
                    ContentObjects.computeDigest(content), ApiJson.parseStrictly(content, type));
              });
      return new Attempt(
          requestByDigest.getKey(),
          operation
              .apply(requestByDigest.getValue())
              .whenComplete((_, _) -> reservation.releaseBytes()));
    } catch (Exception exception) {
      reservation.releaseBytes();
      throw exception;
    }
  }

  private boolean isMemoryContended() {
    return jarBudget.hasWaitingRequests() || transferBudget.hasWaitingRequests();
  }

  private static Reservation reserveBytes(Context context, ByteBudget budget, long byteCount)
      throws IOException, InterruptedException {
    try {
      return budget.reserveBytes(byteCount);
    } catch (HttpResponseException refusal) {
      HttpBodies.discardBody(context);
      throw refusal;
    }
  }

  private static <T> T callWithin(
      Context context, ByteBudget budget, long byteCount, Callable<T> action) throws Exception {
    Reservation reservation = reserveBytes(context, budget, byteCount);
    try {
      return action.call();
    } finally {
      reservation.releaseBytes();
    }
  }

  private void runTransfer(Context context, long heapByteCount, Handler transfer) throws Exception {
    callWithin(
        context,
        transferBudget,
        heapByteCount,
        () -> {
          transfer.handle(context);
          return context;
        });
  }

  private void runJarTransfer(Context context, long byteCount, Handler transfer) throws Exception {
    Reservation reservation = reserveBytes(context, jarBudget, byteCount);
    try {
      runTransfer(context, byteCount * HEAP_BYTES_PER_JAR_BYTE, transfer);
    } finally {
      reservation.releaseBytes();
    }
  }

  private ClusterControl getControl() {
    ClusterControl current = control;
    if (current == null) {
      throw new CommandException(ExitCode.UNAVAILABLE, "This coordinator is starting");
    }
    return current;
  }

  private <T> CompletableFuture<T> readStatus(Function<ClusterStatus, T> view) {
    return tokenStatus.readStatus().thenApply(view);
  }

  private CompletableFuture<Object> readClusterStatus(Context context) {
    boolean maySeeRecords = ApiServer.maySeeRecords(context);
    return readLeaderStatus(status -> maySeeRecords ? status : ViewerStatus.redactCluster(status));
  }

  private CompletableFuture<Object> readJobStatus(Context context) {
    boolean maySeeRecords = ApiServer.maySeeRecords(context);
    String name = getJobName(context);
    return readLeaderStatus(status -> JobWatcher.getJob(status, name))
        .thenApply(job -> maySeeRecords ? job : ViewerStatus.redactJob(job));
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
            .orElse(""),
        /* deduplicatesRequests= */ true);
  }

  private CompletableFuture<LatestCheckpoint> locateLatestCheckpoint(Context context) {
    return getControl()
        .locateLatestCheckpoint(getJobName(context))
        .thenApply(location -> new LatestCheckpoint(snapshotLocation, location));
  }

  private CompletableFuture<Void> deleteSavepoint(Context context) {
    long savepoint = parseCheckpoint(context.pathParam("savepoint"));
    return getControl().deleteSavepoint(getJobName(context), savepoint);
  }

  private static long parseCheckpoint(String text) {
    if (!text.matches("\\d{1,18}")) {
      throw new ConfigurationException("Invalid savepoint: expected a checkpoint number");
    }
    return Long.parseLong(text);
  }

  private CompletableFuture<Void> rescaleJob(Context context, Rescale request) {
    Ranges.checkRange("parallelism", request.parallelism(), 1, KeyGroups.COUNT);
    return getControl().rescaleJob(getJobName(context), request.parallelism(), readTag(context));
  }

  private CompletableFuture<Savepoint> stopJob(Context context) {
    String name = getJobName(context);
    return getControl()
        .stopJob(name, readTag(context))
        .thenApply(savepoint -> confirmSavepoint(name, savepoint));
  }

  private CompletableFuture<Savepoint> createSavepoint(Context context) {
    String name = getJobName(context);
    if (context.queryParam("owner") != null)
      return getControl().createSavepoint(name, readOwner(context)).thenApply(Savepoint::new);
    return getControl()
        .createSavepoint(name)
        .thenApply(savepoint -> confirmSavepoint(name, savepoint));
  }

  private static String readOwner(Context context) {
    String owner = context.queryParam("owner");
    if (owner == null || !owner.matches("[A-Za-z0-9-]{1,36}"))
      throw new ConfigurationException("Invalid owner: expected 1 to 36 letters, digits or '-'");
    return owner;
  }

  private Savepoint confirmSavepoint(String jobName, long savepoint) {
    savepointListener.accept(jobName, savepoint);
    return new Savepoint(savepoint);
  }

  private CompletableFuture<Generation> getGeneration(Context context) {
    String name = getJobName(context);
    return getControl()
        .getGenerations()
        .thenApply(generations -> new Generation(generations.getOrDefault(name, 0L)));
  }

  private CompletableFuture<?> upgradeJob(
      Context context, JobSubmission submission, RequestTag tag) {
    if (!submission.name().equals(getJobName(context)) || submission.origin() != null) {
      throw new ConfigurationException(
          "Invalid request body: name must be that of the path, and origin must be null or absent");
    }
    return getControl().upgradeJob(submission, tag);
  }

  private static RequestTag readTag(Context context) {
    String requestId = context.queryParam("request_id");
    if (requestId != null && !requestId.matches("[A-Za-z0-9-]{1,36}"))
      throw new ConfigurationException(
          "Invalid request_id: expected 1 to 36 letters, digits or '-'");
    String generation = context.queryParam("generation");
    if (generation != null && !generation.matches("\\d{1,18}"))
      throw new ConfigurationException("Invalid generation: expected 1 to 18 digits");
    return new RequestTag(requestId, generation == null ? null : Long.valueOf(generation));
  }

  private static JobSubmission checkSubmission(JobSubmission submission) {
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

  /** The size is unknown before the definition is read, so this reserves the limit. */
  private void sendSubmission(Context context) throws Exception {
    sendSubmission(context, () -> getControl().getSubmission(getJobName(context)).join());
  }

  private void sendBackupSubmission(Context context) throws Exception {
    String checkpoint = context.queryParam("checkpoint");
    BackupSet backups = new BackupSet(objects, context.pathParam("backup"));
    sendSubmission(
        context,
        () -> backups.createSubmission(checkpoint == null ? null : parseCheckpoint(checkpoint)));
  }

  private void sendSubmission(Context context, Callable<JobSubmission> reader) throws Exception {
    runTransfer(
        context,
        (long) getMaxJsonBytes() * HEAP_BYTES_PER_JSON_BYTE,
        _ -> {
          byte[] json = ApiJson.formatJson(reader.call()).getBytes(UTF_8);
          HttpBodies.writeBody(context, JSON_CONTENT_TYPE, json, this::isMemoryContended);
        });
  }

  private void storeJar(Context context) throws Exception {
    String objectName = getJarObjectName(context);
    RequestBody body = openJar(context);
    Handler transfer = _ -> storeJar(new JobJar(body.readContent()), objectName);
    if (body.isSmall()) transfer.handle(context);
    else runJarTransfer(context, body.getExpectedByteCount(), transfer);
    sendJson(context, null);
  }

  private void storeJar(JobJar jar, String objectName) throws IOException {
    if (!jar.getObjectName().equals(objectName)) {
      throw new ConfigurationException(
          "The body's SHA-256 gives the name %s, not %s"
              .formatted(jar.getObjectName(), objectName));
    }
    jar.storeJar(objects);
  }

  private static int getMaxJsonBytes() {
    return (int) Math.min(MAX_JSON_BYTES, ParameterLimit.DEFINITION_BYTES.getLimit());
  }

  private static int getMaxJarBytes() {
    return (int)
        Math.min(JobJar.MAX_BYTES, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_JAR_BYTE);
  }

  private static RequestBody openJson(Context context) throws IOException {
    long byteCount = context.req().getContentLengthLong();
    int maxByteCount = getMaxJsonBytes();
    if (byteCount > maxByteCount && byteCount <= MAX_JSON_BYTES) {
      HttpBodies.discardBody(context);
      JobDefinition.checkEncodedBytes(byteCount);
    }
    return HttpBodies.openBody(context, byteCount > MAX_JSON_BYTES ? MAX_JSON_BYTES : maxByteCount);
  }

  private static RequestBody openJar(Context context) throws IOException {
    long byteCount = context.req().getContentLengthLong();
    int maxByteCount = getMaxJarBytes();
    if (byteCount <= maxByteCount || byteCount > JobJar.MAX_BYTES)
      return HttpBodies.openBody(context, maxByteCount);
    HttpBodies.discardBody(context);
    throw new ConfigurationException(
        "The jar has %d MiB, and the coordinator's heap suffices for %d MiB. Start the coordinators with WEIR_JAVA_OPTIONS=-Xmx2g."
            .formatted(Math.ceilDiv(byteCount, 1 << 20), maxByteCount >> 20));
  }

  /** The size is unknown before the jar is read, so this reserves the limit. */
  private void sendJar(Context context) throws Exception {
    String objectName = getJarObjectName(context);
    try {
      runJarTransfer(
          context,
          getMaxJarBytes(),
          _ ->
              HttpBodies.writeBody(
                  context,
                  "application/java-archive",
                  ContentObjects.readContent(objects, objectName),
                  this::isMemoryContended));
    } catch (ObjectNotFoundException exception) {
      throw new CommandException(ExitCode.NOT_FOUND, String.valueOf(exception.getMessage()));
    }
  }

  private void sendMetrics(Context context) {
    CompletableFuture<ClusterStatus> status = tokenStatus.readStatus();
    context.future(
        () ->
            status
                .thenApplyAsync(ClusterMetrics::formatMetrics)
                .thenAccept(text -> context.contentType(ClusterMetrics.CONTENT_TYPE).result(text)));
  }

  private static String getJobName(Context context) {
    return context.pathParam("job");
  }

  private static String getJarObjectName(Context context) {
    return JobJar.checkObjectName("jars/" + context.pathParam("file"));
  }
}
