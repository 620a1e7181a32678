package dev.weir.runtime.network;

import dev.weir.runtime.checkpoint.RecordJson;
import dev.weir.runtime.read.ReadCall;
import dev.weir.runtime.read.ReadResult;
import dev.weir.runtime.read.ReadService;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.AsciiString;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the requests of one connection to a {@link NettyReadServer}, one at a time and in order.
 *
 * <p>Invariant: no request starts while the previous response is pending or the peer does not read,
 * so a connection holds at most one answer beyond the socket's buffer.
 */
final class ReadConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReadConnection.class);
  private static final AsciiString NO_SNIFF_HEADER = AsciiString.cached("x-content-type-options");
  private static final AsciiString NO_SNIFF = AsciiString.cached("nosniff");
  private static final int MAX_PIPELINED_COUNT = 64;

  private final ReadService service;
  private final UnsentAnswers unsentAnswers;
  private final Function<String, NettyReadServer.Access> accessCheck;
  private final Queue<HttpRequest> requests = new ArrayDeque<>();
  private boolean isResponsePending;

  ReadConnection(
      ReadService service,
      Function<String, NettyReadServer.Access> accessCheck,
      UnsentAnswers unsentAnswers) {
    this.unsentAnswers = unsentAnswers;
    this.service = service;
    this.accessCheck = accessCheck;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (!(message instanceof HttpRequest request)) return;
    if (requests.size() == MAX_PIPELINED_COUNT) {
      var _ = context.close();
      return;
    }
    requests.add(request);
    startRequests(context);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    startRequests(context);
  }

  private void startRequests(ChannelHandlerContext context) {
    while (!isResponsePending && !requests.isEmpty() && context.channel().isWritable()) {
      HttpRequest request = requests.remove();
      isResponsePending = true;
      CompletableFuture<FullHttpResponse> response = answerRequest(context, request);
      if (response.isDone()) {
        sendResponse(context, request, response.join());
      } else {
        var _ =
            response.thenAcceptAsync(
                completed -> {
                  sendResponse(context, request, completed);
                  startRequests(context);
                },
                context.executor());
      }
    }
  }

  void sendResponse(ChannelHandlerContext context, HttpRequest request, FullHttpResponse response) {
    int byteCount = response.content().readableBytes();
    if (byteCount <= UnsentAnswers.MAX_SMALL_BYTES) {
      writeResponse(context, request, response, context.voidPromise());
    } else if (unsentAnswers.tryReserveBytes(byteCount)) {
      writeResponse(
          context,
          request,
          response,
          context
              .newPromise()
              .addListener(_ -> unsentAnswers.releaseBytes(byteCount))
              .addListener(ChannelFutureListener.CLOSE_ON_FAILURE));
    } else {
      sendResponse(
          context,
          request,
          createError(
              HttpResponseStatus.TOO_MANY_REQUESTS,
              "The worker's clients have yet to receive too many large answers"));
    }
  }

  private void writeResponse(
      ChannelHandlerContext context,
      HttpRequest request,
      FullHttpResponse response,
      ChannelPromise promise) {
    boolean keepsConnection =
        request.decoderResult().isSuccess()
            && HttpUtil.isKeepAlive(request)
            && !response.status().equals(HttpResponseStatus.UNAUTHORIZED);
    if (!keepsConnection || !request.protocolVersion().isKeepAliveDefault()) {
      response
          .headers()
          .set(
              HttpHeaderNames.CONNECTION,
              keepsConnection ? HttpHeaderValues.KEEP_ALIVE : HttpHeaderValues.CLOSE);
    }
    if (keepsConnection) {
      var _ = context.writeAndFlush(response, promise);
      isResponsePending = false;
    } else {
      var _ =
          context
              .writeAndFlush(response, promise.unvoid())
              .addListener(ChannelFutureListener.CLOSE);
    }
  }

  private CompletableFuture<FullHttpResponse> answerRequest(
      ChannelHandlerContext context, HttpRequest request) {
    if (request.decoderResult().isFailure())
      return refuseRequest(HttpResponseStatus.BAD_REQUEST, "The request is malformed or too long");
    String authorization = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    NettyReadServer.Access access = accessCheck.apply(authorization);
    if (access == NettyReadServer.Access.OTHER_TOKEN)
      return refuseRequest(HttpResponseStatus.FORBIDDEN, "A read of state needs the read token");
    if (access != NettyReadServer.Access.GRANTED)
      return refuseRequest(HttpResponseStatus.UNAUTHORIZED, NettyReadServer.UNKNOWN_TOKEN_MESSAGE);
    if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD))
      return refuseRequest(HttpResponseStatus.METHOD_NOT_ALLOWED, "A read of state is a GET");
    ReadTarget target;
    ReadCall call;
    try {
      target = new ReadTarget(request.uri());
      if (!target.isRead())
        return refuseRequest(
            HttpResponseStatus.NOT_FOUND, "A worker serves only /api/v1/jobs/JOB/reads/READ");
      call = target.parseCall();
    } catch (IllegalArgumentException exception) {
      return refuseRequest(HttpResponseStatus.BAD_REQUEST, String.valueOf(exception.getMessage()));
    }
    return service
        .readState(call, context.executor())
        .thenApply(result -> convertResult(result, request.uri()));
  }

  private static FullHttpResponse convertResult(ReadResult result, String target) {
    return switch (result) {
      case ReadResult.Answer answer -> createResponse(HttpResponseStatus.OK, answer.json());
      case ReadResult.Refusal refusal -> createError(getStatus(refusal), refusal.message());
      case ReadResult.Redirect redirect -> {
        FullHttpResponse response =
            createError(HttpResponseStatus.TEMPORARY_REDIRECT, "Another worker has the key");
        response.headers().set(HttpHeaderNames.LOCATION, redirect.workerUrl() + target);
        yield response;
      }
    };
  }

  private static HttpResponseStatus getStatus(ReadResult.Refusal refusal) {
    return switch (refusal.reason()) {
      case INVALID -> HttpResponseStatus.BAD_REQUEST;
      case NOT_FOUND -> HttpResponseStatus.NOT_FOUND;
      case JOB_REPLACED -> HttpResponseStatus.CONFLICT;
      case RATE_EXCEEDED -> HttpResponseStatus.TOO_MANY_REQUESTS;
      case FAILED -> HttpResponseStatus.INTERNAL_SERVER_ERROR;
      case UNAVAILABLE -> HttpResponseStatus.SERVICE_UNAVAILABLE;
    };
  }

  private static CompletableFuture<FullHttpResponse> refuseRequest(
      HttpResponseStatus status, String message) {
    return CompletableFuture.completedFuture(createError(status, message));
  }

  private static FullHttpResponse createError(HttpResponseStatus status, String message) {
    FullHttpResponse response =
        createResponse(status, RecordJson.encodeRecord(Map.of("error", message)));
    if (status.equals(HttpResponseStatus.UNAUTHORIZED))
      response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    return response;
  }

  private static FullHttpResponse createResponse(HttpResponseStatus status, byte[] json) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(json));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
        .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
        .set(NO_SNIFF_HEADER, NO_SNIFF)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, json.length);
    return response;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!(event instanceof IdleStateEvent)) return;
    var _ = context.close();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.debug("Closing the read connection of {}", context.channel().remoteAddress(), cause);
    var _ = context.close();
  }
}
