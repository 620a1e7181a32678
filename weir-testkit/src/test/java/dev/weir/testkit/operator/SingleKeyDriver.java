package dev.weir.testkit.operator;

import dev.weir.api.DataStream;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.RecordFunction;
import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.graph.FunctionNode;
import dev.weir.api.graph.KeyedNode;
import dev.weir.api.graph.Node;
import dev.weir.api.graph.Port;
import dev.weir.api.internal.operator.OperatorRuntime;
import dev.weir.api.sink.Sink;
import dev.weir.api.source.Source;
import dev.weir.api.state.MapState;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Runs one operator for one key without the engine, so that a test can measure its state. */
@SuppressWarnings({"unchecked", "NullAway"}) // The proxies implement only what operators call.
final class SingleKeyDriver {
  /** The codec of each state that the operator has declared, by name. */
  final Map<String, Codec<?>> codecsByState = new TreeMap<>();

  /** The bytes that the operator has read from its state and written to it. */
  long accessedByteCount;

  private final Map<List<Object>, byte[]> storedValues = new HashMap<>();
  private final TreeSet<Long> timers = new TreeSet<>();
  private final List<Node> nodes;
  private final KeyedFunction<Object, Object, Object> operator;
  private long watermark = Long.MIN_VALUE;

  /** {@code builder} adds one keyed function and an output to a stream of records. */
  <T> SingleKeyDriver(Consumer<DataStream<T>> builder) {
    Pipeline pipeline = new Pipeline(createProxy((_, _, _) -> true, Sink.class));
    builder.accept(pipeline.readSource("input", createProxy((_, _, _) -> null, Source.class)));
    nodes = pipeline.buildGraph().nodes();
    Node node = nodes.stream().filter(KeyedNode.class::isInstance).findFirst().orElseThrow();
    operator = ((KeyedNode<Object, Object, Object>) node).factory().apply(new Registry());
  }

  /** Fires the timers up to {@code newWatermark}. */
  void advanceWatermark(long newWatermark) {
    while (!timers.isEmpty() && timers.first() <= newWatermark)
      operator.processTimer(timers.pollFirst(), createContext(nodes.size()));
    watermark = newWatermark;
  }

  void processRecord(Object record) {
    emitRecord(0, record);
  }

  String formatValueState(String name) {
    return HexFormat.of().formatHex(storedValues.get(List.of(name)));
  }

  long countStoredBytes() {
    return storedValues.values().stream().mapToLong(bytes -> bytes.length).sum();
  }

  private void emitRecord(int nodeIndex, Object record) {
    for (int index = 0; index < nodes.size(); index++) {
      if (!nodes.get(index).inputs().contains(new Port(nodeIndex, null))) continue;
      switch (nodes.get(index)) {
        case FunctionNode<?, ?> node ->
            ((RecordFunction<Object, Object>) node.function())
                .processRecord(record, createContext(index));
        case KeyedNode<?, ?, ?> _ -> operator.processRecord(record, createContext(index));
        default -> emitRecord(index, record);
      }
    }
  }

  private KeyedContext<Object, Object> createContext(int nodeIndex) {
    return createProxy(
        (_, method, arguments) ->
            switch (method.getName()) {
              case "getKey" -> 0L;
              case "getOffset" -> -1L;
              case "getOffsetBase" -> 0L;
              case "getPartition" -> -1;
              case "getSourceName" -> "";
              case "getRecordWatermark" -> watermark;
              case "registerTimer" -> timers.add((Long) arguments[0]);
              case "requestCheckpointCallback", "isSavedKeyPending" -> false;
              default -> {
                emitRecord(nodeIndex, arguments[0]);
                yield null;
              }
            },
        KeyedContext.class,
        OperatorRuntime.class);
  }

  private static <T> T createProxy(InvocationHandler handler, Class<T> type, Class<?>... others) {
    Class<?>[] types = Stream.concat(Stream.of(type), Stream.of(others)).toArray(Class<?>[]::new);
    return type.cast(
        Proxy.newProxyInstance(SingleKeyDriver.class.getClassLoader(), types, handler));
  }

  private final class Registry implements StateRegistry {
    @Override
    public <V> ValueState<V> declareValueState(String name, Codec<V> codec) {
      return createState(name, codec, ValueState.class);
    }

    @Override
    public <K, V> MapState<K, V> declareMapState(String name, Codec<K> keyCodec, Codec<V> codec) {
      return createState(name, codec, MapState.class);
    }

    @Override
    public <V> TimeMapState<V> declareTimeMapState(
        String name, Codec<V> codec, Duration retention) {
      throw new UnsupportedOperationException();
    }

    private <S, V> S createState(String name, Codec<V> codec, Class<S> type) {
      codecsByState.put(name, codec);
      return createProxy(
          (proxy, method, arguments) -> {
            if (method.isDefault())
              return InvocationHandler.invokeDefault(proxy, method, arguments);
            if (method.getName().equals("clearEntries"))
              return storedValues.keySet().removeIf(key -> key.getFirst().equals(name));
            List<Object> key = type == MapState.class ? List.of(name, arguments[0]) : List.of(name);
            return switch (method.getName()) {
              case "getValue" -> readValue(key, codec);
              case "setValue", "putValue" ->
                  writeValue(key, codec, (V) arguments[arguments.length - 1]);
              case "clearValue", "removeValue" -> storedValues.remove(key);
              default -> throw new UnsupportedOperationException(method.getName());
            };
          },
          type);
    }

    private <V> V readValue(List<Object> key, Codec<V> codec) {
      byte[] bytes = storedValues.get(key);
      if (bytes == null) return null;
      accessedByteCount += bytes.length;
      return codec.readValue(new ByteArrayInput(bytes));
    }

    private <V> byte[] writeValue(List<Object> key, Codec<V> codec, V value) {
      ByteArrayOutput output = new ByteArrayOutput(64);
      codec.writeValue(value, output);
      accessedByteCount += output.getLength();
      return storedValues.put(key, output.toByteArray());
    }
  }
}
