package dev.weir.runtime.network;

import dev.weir.runtime.security.Hmac;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;

/**
 * Mutual challenge-response on the transport key. It removes itself from the pipeline on success.
 * All messages have a fixed size, so a peer without the key cannot make this end buffer more.
 *
 * <pre>
 * client: hello = "WEIR", version (1), dialed IP address (16) and port (2), nonce (16)
 * server: nonce (16), HMAC(key, 'S', hello, server nonce)
 * client: HMAC(key, 'C', hello, server nonce)
 * </pre>
 *
 * <p>The role byte prevents reflection. The dialed address prevents relaying: a process that takes
 * over a dead peer's port cannot pass the handshake on to another peer and then inject frames.
 */
abstract sealed class Handshake extends ByteToMessageDecoder {
  static final int MAGIC = 0x57454952;
  static final byte VERSION = 1;

  private static final int ENDPOINT_OFFSET = 5;
  private static final int IP_BYTES = 16;
  private static final int ENDPOINT_BYTES = IP_BYTES + 2;
  private static final int NONCE_BYTES = 16;
  static final int HELLO_BYTES = ENDPOINT_OFFSET + ENDPOINT_BYTES + NONCE_BYTES;
  private static final byte[] CLIENT_ROLE = {'C'};
  private static final byte[] SERVER_ROLE = {'S'};
  private static final SecureRandom RANDOM = new SecureRandom();

  final byte[] key;
  private final Runnable successAction;
  private boolean hasFailed;

  private Handshake(byte[] key, Runnable successAction) {
    this.key = key;
    this.successAction = successAction;
  }

  /** Consumes the next message if it is complete. */
  abstract void readMessage(ChannelHandlerContext context, ByteBuf input) throws IOException;

  @Override
  protected final void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    try {
      if (!hasFailed) {
        readMessage(context, input);
      }
    } catch (IOException e) {
      hasFailed = true;
      context.fireExceptionCaught(e);
    }
    if (hasFailed) {
      input.skipBytes(input.readableBytes());
    }
  }

  /** Removal passes the bytes behind the handshake on to the next handler. */
  final void completeHandshake(ChannelHandlerContext context) {
    successAction.run();
    context.pipeline().remove(this);
  }

  static void sendMessage(ChannelHandlerContext context, byte[]... parts) {
    var _ = context.writeAndFlush(Unpooled.wrappedBuffer(parts), context.voidPromise());
  }

  static byte[] readBytes(ByteBuf input, int length) {
    byte[] bytes = new byte[length];
    input.readBytes(bytes);
    return bytes;
  }

  static void checkProof(byte[] expectedProof, ByteBuf input) throws IOException {
    if (!MessageDigest.isEqual(expectedProof, readBytes(input, Hmac.LENGTH))) {
      throw new IOException("the peer has other cluster credentials");
    }
  }

  static byte[] createNonce() {
    byte[] nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    return nonce;
  }

  static byte[] encodeEndpoint(InetSocketAddress address) {
    return ByteBuffer.allocate(ENDPOINT_BYTES)
        .put(address.getAddress().getAddress())
        .putShort(IP_BYTES, (short) address.getPort())
        .array();
  }

  /** The end that opened the connection. */
  static final class Client extends Handshake {
    private final byte[] hello;

    Client(byte[] key, InetSocketAddress dialedAddress, Runnable successAction) {
      super(key, successAction);
      hello =
          ByteBuffer.allocate(HELLO_BYTES)
              .putInt(MAGIC)
              .put(VERSION)
              .put(encodeEndpoint(dialedAddress))
              .put(createNonce())
              .array();
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      sendMessage(context, hello);
      context.fireChannelActive();
    }

    @Override
    void readMessage(ChannelHandlerContext context, ByteBuf input) throws IOException {
      if (input.readableBytes() >= NONCE_BYTES + Hmac.LENGTH) {
        byte[] nonce = readBytes(input, NONCE_BYTES);
        checkProof(Hmac.computeHmac(key, SERVER_ROLE, hello, nonce), input);
        sendMessage(context, Hmac.computeHmac(key, CLIENT_ROLE, hello, nonce));
        completeHandshake(context);
      }
    }
  }

  /** The end that accepted the connection. */
  static final class Server extends Handshake {
    private final List<InetSocketAddress> ownAddresses;
    private byte[] expectedProof = new byte[0];

    /** {@code ownAddresses} may be empty under mutual TLS, which already rules out a relay. */
    Server(byte[] key, List<InetSocketAddress> ownAddresses, Runnable successAction) {
      super(key, successAction);
      this.ownAddresses = ownAddresses;
    }

    @Override
    void readMessage(ChannelHandlerContext context, ByteBuf input) throws IOException {
      if (expectedProof.length == 0 && input.readableBytes() >= HELLO_BYTES) {
        byte[] hello = readBytes(input, HELLO_BYTES);
        checkHello(hello);
        byte[] nonce = createNonce();
        expectedProof = Hmac.computeHmac(key, CLIENT_ROLE, hello, nonce);
        sendMessage(context, nonce, Hmac.computeHmac(key, SERVER_ROLE, hello, nonce));
      } else if (expectedProof.length > 0 && input.readableBytes() >= Hmac.LENGTH) {
        checkProof(expectedProof, input);
        completeHandshake(context);
      }
    }

    private void checkHello(byte[] hello) throws IOException {
      ByteBuffer fields = ByteBuffer.wrap(hello);
      if (fields.getInt() != MAGIC || fields.get() != VERSION) {
        throw new IOException("the peer does not speak version " + VERSION + " of the protocol");
      }
      byte[] dialed = Arrays.copyOfRange(hello, ENDPOINT_OFFSET, ENDPOINT_OFFSET + ENDPOINT_BYTES);
      if (!ownAddresses.isEmpty()
          && ownAddresses.stream().noneMatch(own -> Arrays.equals(encodeEndpoint(own), dialed))) {
        throw new IOException("the peer dialed an address other than " + ownAddresses);
      }
    }
  }
}
