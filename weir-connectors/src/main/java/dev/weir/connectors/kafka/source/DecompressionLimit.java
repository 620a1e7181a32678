package dev.weir.connectors.kafka.source;

import dev.weir.connectors.kafka.NativeCodecs;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Collection;
import java.util.Iterator;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.CloseableIterator;

/**
 * Makes a {@link KafkaConsumer} refuse a compressed record before it allocates the record's size,
 * which precedes any deserializer. The library's batches take such a limit, but the consumer has no
 * property for it, so this class replaces the consumer's private queue of fetch results.
 */
final class DecompressionLimit {
  /** The cause of the exception of a poll that reaches an oversized record. */
  static final class OversizedRecordException extends KafkaException {
    private static final long serialVersionUID = 1;

    final int partition;
    final long offset;

    OversizedRecordException(int partition, long offset) {
      this.partition = partition;
      this.offset = offset;
    }
  }

  /** The library that a batch needs cannot be loaded at present. */
  static final class MissingCodecException extends KafkaException {
    private static final long serialVersionUID = 1;

    MissingCodecException(IOException cause) {
      super(cause.getMessage(), cause);
    }
  }

  private final int maxRecordBytes;
  private final NativeCodecs codecs;
  private final ConsumedBatches consumedBatches;
  private final LongSupplier connectionCounter;

  /** Receives each fetch result, because the consumer does not reveal the high watermark. */
  private final BiConsumer<TopicPartition, FetchResponseData.PartitionData> resultListener;

  DecompressionLimit(
      int maxRecordBytes,
      NativeCodecs codecs,
      ConsumedBatches consumedBatches,
      LongSupplier connectionCounter,
      BiConsumer<TopicPartition, FetchResponseData.PartitionData> resultListener) {
    this.resultListener = resultListener;
    this.maxRecordBytes = maxRecordBytes;
    this.codecs = codecs;
    this.connectionCounter = connectionCounter;
    this.consumedBatches = consumedBatches;
  }

  /** Limits a consumer of the classic protocol that has not fetched yet. */
  void limitConsumer(KafkaConsumer<?, ?> consumer) {
    Object buffer = readField(readField(readField(consumer, "delegate"), "fetcher"), "fetchBuffer");
    writeField(buffer, "completedFetches", new FetchQueue());
  }

  @SuppressWarnings("serial")
  private final class FetchQueue extends ConcurrentLinkedQueue<Object> {
    @Override
    public boolean addAll(Collection<?> fetches) {
      fetches.forEach(DecompressionLimit.this::limitFetch);
      return super.addAll(fetches);
    }
  }

  private void limitFetch(Object fetch) {
    TopicPartition partition = (TopicPartition) readField(fetch, "partition");
    Iterator<?> batches = (Iterator<?>) readField(fetch, "batches");
    // A paused partition's fetch is queued again.
    if (batches instanceof LimitedBatches) return;
    FetchResponseData.PartitionData result =
        (FetchResponseData.PartitionData) readField(fetch, "partitionData");
    writeField(
        fetch,
        "batches",
        new LimitedBatches(batches, partition, AbortedTransactions.listTransactions(result)));
    resultListener.accept(partition, result);
  }

  private final class LimitedBatches implements Iterator<Object> {
    private final long connectionCount = connectionCounter.getAsLong();
    private final Iterator<?> batches;
    private final AbortedTransactions aborts;
    private final TopicPartition partition;

    LimitedBatches(Iterator<?> batches, TopicPartition partition, AbortedTransactions aborts) {
      this.aborts = aborts;
      this.batches = batches;
      this.partition = partition;
    }

    @Override
    public boolean hasNext() {
      return batches.hasNext();
    }

    @Override
    public Object next() {
      RecordBatch batch = (RecordBatch) batches.next();
      consumedBatches.recordBatch(partition.partition(), batch, aborts, connectionCount);
      if (!batch.isCompressed()) return batch;
      return Proxy.newProxyInstance(
          RecordBatch.class.getClassLoader(),
          new Class<?>[] {RecordBatch.class},
          (_, method, arguments) -> {
            if (method.getName().equals("streamingIterator"))
              return new LimitedRecords(batch, (BufferSupplier) arguments[0], partition);
            try {
              return method.invoke(batch, arguments);
            } catch (InvocationTargetException exception) {
              throw exception.getTargetException();
            }
          });
    }
  }

  private final class LimitedRecords implements CloseableIterator<Record> {
    private final CloseableIterator<Record> records;
    private final int partition;
    private long nextOffset;

    LimitedRecords(RecordBatch batch, BufferSupplier buffers, TopicPartition topicPartition) {
      partition = topicPartition.partition();
      try {
        codecs.loadCodec(topicPartition.topic(), batch.compressionType().id);
      } catch (IOException exception) {
        throw new MissingCodecException(exception);
      }
      records = batch.streamingIterator(buffers, maxRecordBytes);
      nextOffset =
          batch.magic() < RecordBatch.MAGIC_VALUE_V2 ? batch.lastOffset() : batch.baseOffset();
    }

    @Override
    public boolean hasNext() {
      return records.hasNext();
    }

    @Override
    public Record next() {
      try {
        Record record = records.next();
        nextOffset = record.offset() + 1;
        return record;
      } catch (InvalidRecordException exception) {
        if (!String.valueOf(exception.getMessage()).contains("maximum record size"))
          throw exception;
        throw new OversizedRecordException(partition, nextOffset);
      }
    }

    @Override
    public void close() {
      records.close();
    }
  }

  private static Object readField(Object owner, String name) {
    try {
      return findField(owner.getClass(), name).get(owner);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("Cannot read the Kafka client's field " + name, exception);
    }
  }

  private static void writeField(Object owner, String name, Object value) {
    try {
      findField(owner.getClass(), name).set(owner, value);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("Cannot write the Kafka client's field " + name, exception);
    }
  }

  private static Field findField(Class<?> type, String name) throws NoSuchFieldException {
    try {
      Field field = type.getDeclaredField(name);
      field.setAccessible(true);
      return field;
    } catch (NoSuchFieldException exception) {
      if (type.getSuperclass() == null) throw exception;
      return findField(type.getSuperclass(), name);
    }
  }
}
