package dev.weir.connectors.kafka.sink;

import dev.weir.servers.KafkaCluster;
import dev.weir.servers.Ports;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.apache.kafka.common.utils.Utils;

/** A loopback proxy for a plaintext broker listener that loses or delays chosen requests. */
public final class RequestProxy implements AutoCloseable {
  /** The size from which {@link #setLargeFrameDuration} applies. */
  public static final int LARGE_FRAME_BYTES = 50_000;

  private static final int LARGE_FRAME_PART_COUNT = 50;

  enum Fault {
    /** The broker runs the request, and the connection closes in place of the response. */
    DROP_RESPONSE,
    /** The connection closes in place of the request, which {@link #deliverRequest} can deliver. */
    DROP_REQUEST,
    /** The broker runs the request, and the client waits. */
    HOLD_RESPONSE,
    /** The broker does not get the request, and the client waits. */
    HOLD_REQUEST
  }

  private record Rule(
      ApiKeys apiKey, Fault fault, AtomicInteger skipCount, CompletableFuture<byte[]> request) {}

  private final ServerSocket server = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
  private final AtomicReference<Rule> nextRule = new AtomicReference<>();
  private final Queue<Socket> heldClients = new ConcurrentLinkedQueue<>();
  private final Queue<ApiKeys> requestKeys = new ConcurrentLinkedQueue<>();
  private volatile Consumer<ProduceRequest> produceObserver;
  private volatile int brokerPort;
  private volatile Duration largeFrameDuration = Duration.ZERO;
  private volatile int maxRequestBytes = Integer.MAX_VALUE;
  private volatile int maxResponseBytes = Integer.MAX_VALUE;
  private volatile boolean isDiscardingRequests;
  private volatile Consumer<AbstractResponse> responseEditor;
  private volatile Function<ProduceRequest, Errors> produceResponder;

  public RequestProxy() throws IOException {}

  /** Starts a broker that advertises this proxy as the address of its listener {@code PROXIED}. */
  public KafkaCluster startBroker(Path directory, Map<String, String> properties)
      throws IOException {
    int port = Ports.findFreePort();
    KafkaCluster cluster =
        KafkaCluster.createBuilder(directory)
            .setFirstPort(port)
            .addListener("PROXIED", "PLAINTEXT")
            .addProperties(
                Map.of(
                    "advertised.listeners",
                    "PLAINTEXT://127.0.0.1:%d,PROXIED://%s".formatted(port, getAddress())))
            .addProperties(properties)
            .start();
    startForwarding(cluster.getBootstrapServers("PROXIED"));
    return cluster;
  }

  public String getAddress() {
    return "127.0.0.1:" + server.getLocalPort();
  }

  private void startForwarding(String brokerAddress) {
    brokerPort = Integer.parseInt(brokerAddress.substring(brokerAddress.indexOf(':') + 1));
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try {
                while (true) {
                  Socket client = server.accept();
                  Thread.ofVirtual().start(() -> forwardRequests(client));
                }
              } catch (IOException _) {
                // The proxy was closed.
              }
            });
  }

  /** Applies {@code fault} to the next request of {@code apiKey}, and then yields that request. */
  CompletableFuture<byte[]> injectFault(ApiKeys apiKey, Fault fault) {
    return injectFault(apiKey, fault, 0);
  }

  /** Forwards {@code skipCount} requests of {@code apiKey} before it applies {@code fault}. */
  CompletableFuture<byte[]> injectFault(ApiKeys apiKey, Fault fault, int skipCount) {
    Rule rule = new Rule(apiKey, fault, new AtomicInteger(skipCount), new CompletableFuture<>());
    nextRule.set(rule);
    return rule.request();
  }

  /** Makes the clients that wait because of a fault repeat their request. */
  void disconnectHeldClients() throws IOException {
    for (Socket client; (client = heldClients.poll()) != null; ) client.close();
  }

  /** Returns the types of the requests since the last call. */
  public List<ApiKeys> takeRequestKeys() {
    return Stream.generate(requestKeys::poll).takeWhile(Objects::nonNull).toList();
  }

  /** Passes each produce request to {@code observer}, even if it is then lost. Null ends that. */
  void setProduceObserver(Consumer<ProduceRequest> observer) {
    produceObserver = observer;
  }

  /**
   * Answers a produce request with the code from {@code responder} instead of forwarding it, unless
   * that code is null. Null ends that.
   */
  void setProduceResponder(Function<ProduceRequest, Errors> responder) {
    produceResponder = responder;
  }

  /** Spreads each large request and response over {@code duration}, as a slow link does. */
  public void setLargeFrameDuration(Duration duration) throws IOException {
    server.setReceiveBufferSize(16 << 10); // A large buffer would acknowledge a request at once.
    largeFrameDuration = duration;
  }

  /** Closes a connection instead of forwarding a larger request or response. */
  public void setFrameLimits(int maxRequestBytes, int maxResponseBytes) {
    this.maxRequestBytes = maxRequestBytes;
    this.maxResponseBytes = maxResponseBytes;
  }

  void setDiscardingRequests(boolean isDiscardingRequests) {
    this.isDiscardingRequests = isDiscardingRequests;
  }

  /** Lets {@code editor} change each {@code FindCoordinator} response. Null ends that. */
  void setCoordinatorEditor(Consumer<AbstractResponse> editor) {
    setResponseEditor(
        editor == null
            ? null
            : response -> {
              if (response.apiKey() == ApiKeys.FIND_COORDINATOR) editor.accept(response);
            });
  }

  /** Lets {@code editor} change each response. Null ends that. */
  void setResponseEditor(Consumer<AbstractResponse> editor) {
    responseEditor = editor;
  }

  /** Sends {@code request} on a new connection and waits for the response. */
  void deliverRequest(byte[] request) throws IOException {
    try (Socket broker = new Socket(InetAddress.getLoopbackAddress(), brokerPort)) {
      writeFrame(broker, request);
      readFrame(broker);
    }
  }

  @Override
  public void close() throws IOException {
    server.close();
  }

  private void forwardRequests(Socket client) {
    try (client;
        Socket broker = new Socket(InetAddress.getLoopbackAddress(), brokerPort)) {
      while (true) {
        byte[] request = readFrame(client);
        requestKeys.add(ApiKeys.forId(ByteBuffer.wrap(request).getShort()));
        observeRequest(ByteBuffer.wrap(request));
        Rule rule = nextRule.get();
        if (rule != null
            && rule.apiKey().id == ByteBuffer.wrap(request).getShort()
            && rule.skipCount().getAndDecrement() <= 0
            && nextRule.compareAndSet(rule, null)) {
          applyRule(rule, request, client);
          return;
        }
        byte[] localResponse = createLocalResponse(ByteBuffer.wrap(request));
        if (localResponse != null) {
          writeFrame(client, localResponse);
        } else if (!isDiscardingRequests) {
          if (request.length > maxRequestBytes) return;
          writeFrame(broker, request);
          byte[] response = editResponse(request, readFrame(broker));
          if (response.length > maxResponseBytes) return;
          writeFrame(client, response);
        }
      }
    } catch (IOException _) {
      // One side has closed its connection, and now both are closed.
    }
  }

  private void observeRequest(ByteBuffer request) {
    Consumer<ProduceRequest> observer = produceObserver;
    if (observer == null) return;
    RequestHeader header = RequestHeader.parse(request);
    if (header.apiKey() == ApiKeys.PRODUCE)
      observer.accept(ProduceRequest.parse(new ByteBufferAccessor(request), header.apiVersion()));
  }

  private byte[] createLocalResponse(ByteBuffer request) {
    Function<ProduceRequest, Errors> responder = produceResponder;
    if (responder == null) return null;
    RequestHeader header = RequestHeader.parse(request);
    if (header.apiKey() != ApiKeys.PRODUCE) return null;
    var produce = ProduceRequest.parse(new ByteBufferAccessor(request), header.apiVersion());
    Errors error = responder.apply(produce);
    if (error == null) return null;
    var response = produce.getErrorResponse(0, new IllegalStateException());
    for (var topic : response.data().responses())
      topic.partitionResponses().forEach(result -> result.setErrorCode(error.code()));
    return serializeResponse(header, response);
  }

  private byte[] editResponse(byte[] request, byte[] response) {
    Consumer<AbstractResponse> editor = responseEditor;
    if (editor == null) return response;
    RequestHeader header = RequestHeader.parse(ByteBuffer.wrap(request));
    AbstractResponse body = AbstractResponse.parseResponse(ByteBuffer.wrap(response), header);
    editor.accept(body);
    return serializeResponse(header, body);
  }

  private static byte[] serializeResponse(RequestHeader header, AbstractResponse body) {
    ResponseHeader responseHeader = header.toResponseHeader();
    return Utils.toArray(
        RequestUtils.serialize(
            responseHeader.data(),
            responseHeader.headerVersion(),
            body.data(),
            header.apiVersion()));
  }

  private void applyRule(Rule rule, byte[] request, Socket client) throws IOException {
    if (rule.fault() == Fault.DROP_RESPONSE || rule.fault() == Fault.HOLD_RESPONSE)
      deliverRequest(request);
    heldClients.add(client);
    rule.request().complete(request);
    if (rule.fault() == Fault.HOLD_REQUEST || rule.fault() == Fault.HOLD_RESPONSE) {
      client.getInputStream().transferTo(OutputStream.nullOutputStream());
    }
  }

  private byte[] readFrame(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    byte[] frame = new byte[input.readInt()];
    transferBytes(socket, frame, input::readFully);
    return frame;
  }

  private void writeFrame(Socket socket, byte[] frame) throws IOException {
    socket.setTcpNoDelay(true);
    byte[] bytes =
        ByteBuffer.allocate(Integer.BYTES + frame.length).putInt(frame.length).put(frame).array();
    transferBytes(socket, bytes, socket.getOutputStream()::write);
  }

  private interface RangeTransfer {
    void transferRange(byte[] bytes, int offset, int length) throws IOException;
  }

  /** Applies {@link #setLargeFrameDuration} if {@code socket} is a client's connection. */
  private void transferBytes(Socket socket, byte[] bytes, RangeTransfer transfer)
      throws IOException {
    boolean isSlow =
        socket.getLocalPort() == server.getLocalPort() && bytes.length >= LARGE_FRAME_BYTES;
    Duration duration = isSlow ? largeFrameDuration : Duration.ZERO;
    int partBytes = duration.isZero() ? bytes.length : bytes.length / LARGE_FRAME_PART_COUNT;
    for (int offset = 0; offset < bytes.length; offset += partBytes) {
      LockSupport.parkNanos(duration.toNanos() / LARGE_FRAME_PART_COUNT);
      transfer.transferRange(bytes, offset, Math.min(partBytes, bytes.length - offset));
    }
  }
}
