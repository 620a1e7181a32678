package dev.weir.runtime.read;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.api.graph.KeyedNode;
import dev.weir.api.read.ReadRequest;
import dev.weir.api.read.StateRead;
import dev.weir.api.state.StateRegistry;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.concurrent.JobScheduler;
import dev.weir.runtime.restore.StateDeclarations;
import dev.weir.state.StoredSchemas;
import dev.weir.state.read.EntryLookups;
import dev.weir.state.read.KeyReader;
import java.io.IOException;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One read of a job, with an instance of its code for each concurrent call. Thread-safe. */
final class DeclaredRead<K> {
  private record Instance<K>(KeyReader states, StateRead<K> read) {}

  private record AnswerBody(String jobId, long checkpoint, @Nullable Object value) {}

  private final KeyedNode<K, ?, ?> function;
  private final JobShape.OperatorShape shape;
  private final Function<StateRegistry, StateRead<K>> factory;
  private final StoredSchemas schemas;
  private final ClassLoader classLoader;
  private final KeyParser<K> keyParser;
  private final ObjectMapper answerMapper;
  private final Deque<Instance<K>> idleInstances = new ConcurrentLinkedDeque<>();

  DeclaredRead(
      KeyedNode<K, ?, ?> function,
      String name,
      JobShape.OperatorShape shape,
      ClassLoader classLoader,
      ObjectMapper keyMapper,
      ObjectMapper answerMapper) {
    this.function = function;
    this.shape = shape;
    factory = Objects.requireNonNull(function.reads().get(name));
    schemas = shape.collectSchemas();
    keyParser = new KeyParser<>(shape.adaptKeyCodec(function).partitioning().keyCodec(), keyMapper);
    this.classLoader = classLoader;
    this.answerMapper = answerMapper;
  }

  String getFunctionName() {
    return function.name();
  }

  /** Throws {@link IllegalArgumentException} if {@code text} is no key of the function. */
  KeyParser.ParsedKey<K> parseKey(String text) {
    return keyParser.parseKey(text);
  }

  /** Returns the JSON of the answer. A failure of {@code lookups} precedes that of the code. */
  byte[] computeAnswer(
      ReadRequest<K> request, byte[] encodedKey, EntryLookups lookups, ServedCheckpoint served)
      throws IOException {
    try {
      return JobScheduler.callWithClassLoader(
          classLoader, () -> callInstance(request, encodedKey, lookups, served));
    } finally {
      lookups.checkSuccess();
    }
  }

  /** A key keeps its old state until its next record, so each read runs the migrations. */
  private Instance<K> createInstance() {
    KeyReader states = new KeyReader(schemas);
    if (!StateDeclarations.collectDeclarations(function, shape).hasMigrations())
      return new Instance<>(states, factory.apply(states));
    StateRegistry registry = new MigratingRegistry(states);
    var _ = function.factory().apply(registry);
    return new Instance<>(states, factory.apply(registry));
  }

  private byte[] callInstance(
      ReadRequest<K> request, byte[] encodedKey, EntryLookups lookups, ServedCheckpoint served)
      throws JsonProcessingException {
    Instance<K> instance = idleInstances.pollFirst();
    if (instance == null) instance = createInstance();
    try {
      instance.states().beginRead(encodedKey, lookups);
      Object value = instance.read().answerRequest(request);
      return answerMapper.writeValueAsBytes(
          new AnswerBody(served.getJobId(), served.getCheckpoint(), value));
    } finally {
      instance.states().endRead();
      idleInstances.addFirst(instance);
    }
  }
}
