package dev.weir.runtime.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ReadConnectionTest {
  private static final int LARGE_BYTES = 1 << 20;

  private final UnsentAnswers unsentAnswers = new UnsentAnswers(2 * LARGE_BYTES);
  private final List<ChannelPromise> writes = new ArrayList<>();
  private int lastStatus;

  @Test
  void refusesLargeAnswersWhileSlowClientsHoldTheLimit() {
    assertThat(
            List.of(
                sendAnswer(LARGE_BYTES),
                sendAnswer(LARGE_BYTES),
                sendAnswer(LARGE_BYTES),
                sendAnswer(100)))
        .containsExactly(200, 200, 429, 200);

    writes.get(0).setSuccess();
    writes.get(1).setFailure(new IOException("The client has left"));

    assertThat(List.of(sendAnswer(3 * LARGE_BYTES), sendAnswer(LARGE_BYTES)))
        .containsExactly(200, 429);
  }

  /** Returns the status that a new client gets, which never reads. */
  private int sendAnswer(int byteCount) {
    ReadConnection connection =
        new ReadConnection(null, _ -> NettyReadServer.Access.GRANTED, unsentAnswers);
    EmbeddedChannel channel =
        new EmbeddedChannel(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void write(
                  ChannelHandlerContext context, Object message, ChannelPromise promise) {
                lastStatus = ((FullHttpResponse) message).status().code();
                writes.add(promise);
              }
            },
            connection);
    connection.sendResponse(
        channel.pipeline().context(connection),
        new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/"),
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.OK,
            Unpooled.wrappedBuffer(new byte[byteCount])));
    return lastStatus;
  }
}
