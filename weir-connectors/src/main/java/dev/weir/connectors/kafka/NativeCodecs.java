package dev.weir.connectors.kafka;

import java.io.File;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * Loads the native libraries of zstd and Snappy. Each unpacks itself into a temporary directory in
 * a static initializer, which the JVM never runs again after a failure. So a library is not touched
 * until that directory has space. Thread-safe.
 */
public final class NativeCodecs {
  public static final NativeCodecs PROCESS = new NativeCodecs(File::getUsableSpace);

  private static final long MIN_FREE_BYTES = 4 << 20;

  private record TopicCodec(String topicName, CompressionType type) {}

  private final ToLongFunction<File> freeBytes;
  private final Set<CompressionType> loadedTypes = ConcurrentHashMap.newKeySet();
  private final Set<TopicCodec> awaitedCodecs = ConcurrentHashMap.newKeySet();

  public NativeCodecs(ToLongFunction<File> freeBytes) {
    this.freeBytes = freeBytes;
  }

  /** Loads the library that batches with {@code compressionId} need, if there is one. */
  public void loadCodec(int compressionId) throws IOException {
    if (compressionId == CompressionType.ZSTD.id) {
      loadLibrary(CompressionType.ZSTD, "ZstdTempFolder");
    } else if (compressionId == CompressionType.SNAPPY.id) {
      loadLibrary(CompressionType.SNAPPY, "org.xerial.snappy.tempdir");
    }
  }

  /** Loads the library for an existing batch. After a failure, {@code topicName} awaits it. */
  public void loadCodec(String topicName, int compressionId) throws IOException {
    try {
      loadCodec(compressionId);
    } catch (IOException failure) {
      awaitedCodecs.add(new TopicCodec(topicName, CompressionType.forId(compressionId)));
      throw failure;
    }
  }

  /** Loads the libraries that reading the records of {@code batches} needs. */
  public void loadCodecs(String topicName, Iterable<? extends RecordBatch> batches)
      throws IOException {
    for (RecordBatch batch : batches) loadCodec(topicName, batch.compressionType().id);
  }

  /**
   * Throws if a library that this process has needed for {@code topicName} still cannot be loaded.
   */
  public void loadAwaitedCodecs(String topicName) throws IOException {
    for (TopicCodec codec : awaitedCodecs) {
      if (codec.topicName().equals(topicName)) loadCodec(topicName, codec.type().id);
    }
  }

  private void loadLibrary(CompressionType type, String directoryProperty) throws IOException {
    if (loadedTypes.contains(type)) return;
    File directory =
        new File(System.getProperty(directoryProperty, System.getProperty("java.io.tmpdir")));
    if (directory.canWrite() && freeBytes.applyAsLong(directory) < MIN_FREE_BYTES) {
      throw new IOException(
          "the %s library cannot be unpacked into %s, which has less than %d MiB of free space"
              .formatted(type, directory, MIN_FREE_BYTES >> 20));
    }
    try {
      var _ =
          MemoryRecords.withRecords(Compression.of(type).build(), new SimpleRecord(new byte[1]));
    } catch (KafkaException | LinkageError failure) {
      throw new IOException(
          "the %s library cannot be loaded from %s (%s); correct that and restart the worker"
              .formatted(type, directory, failure),
          failure);
    }
    loadedTypes.add(type);
    awaitedCodecs.removeIf(codec -> codec.type() == type);
  }
}
