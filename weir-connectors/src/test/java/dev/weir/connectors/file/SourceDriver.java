package dev.weir.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.connectors.text.TestFormats;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.zip.GZIPOutputStream;

/** Writes input files, and reads them as {@code OFFSET:RECORD} strings. */
final class SourceDriver {
  private SourceDriver() {}

  static byte[] compressText(CharSequence text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream stream = new GZIPOutputStream(bytes)) {
      stream.write(text.toString().getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }

  static Path writeFile(Path file, CharSequence content) throws IOException {
    return file.toString().endsWith(".gz")
        ? Files.write(file, compressText(content))
        : Files.writeString(file, content);
  }

  /** Reads {@code content} with refused records and with new readers at random positions. */
  static List<String> readWithRestarts(
      CharSequence content, String extension, InputFormat<String> format, Random random)
      throws IOException {
    Path file = writeFile(Files.createTempFile("input", extension), content);
    try {
      Source<String> source = new FileSource<>(file, format);
      List<PartitionPosition> positions = source.discoverPartitions(List.of());
      RecordList consumer = new RecordList(() -> random.nextInt(20) > 0);
      while (!positions.getFirst().isFinished()) {
        try (SourceReader<String> reader =
            source.openReader(source.discoverPartitions(positions), () -> {})) {
          for (int readCount = random.nextInt(1 + random.nextInt(40)); readCount > 0; readCount--) {
            reader.readRecords(0, 1 + random.nextInt(1 + random.nextInt(50)), consumer);
          }
          positions = List.of(reader.getPosition(0));
          assertThat(positions.getFirst().offset()).isEqualTo(consumer.records.size());
        }
      }
      return consumer.records;
    } finally {
      Files.delete(file);
    }
  }

  static void assertRefused(Path input, List<PartitionPosition> positions, String expectedMessage) {
    assertThatThrownBy(() -> createSource(input).discoverPartitions(positions))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining(expectedMessage);
  }

  static Source<String> createSource(Path input) {
    return new FileSource<>(input, TestFormats.ID_AND_AMOUNT);
  }

  static List<List<String>> readPartitions(Path input) throws IOException {
    Source<String> source = createSource(input);
    List<List<String>> partitions = new ArrayList<>();
    for (PartitionPosition position : source.discoverPartitions(List.of())) {
      partitions.add(readRemainder(source, position));
    }
    return partitions;
  }

  static List<String> readRemainder(Source<String> source, PartitionPosition position)
      throws IOException {
    RecordList consumer = new RecordList(() -> true);
    try (SourceReader<String> reader = source.openReader(List.of(position), () -> {})) {
      assertThat(reader.readRecords(position.partition(), 1000, consumer))
          .isEqualTo(ReadStatus.FINISHED);
    }
    return consumer.records;
  }

  static final class RecordList implements RecordConsumer<String> {
    final List<String> records = new ArrayList<>();
    long failedOffset = -1;
    private final BooleanSupplier hasCapacity;

    RecordList(BooleanSupplier hasCapacity) {
      this.hasCapacity = hasCapacity;
    }

    @Override
    public boolean acceptRecord(long offset, String record) {
      return hasCapacity.getAsBoolean() && records.add(offset + ":" + record);
    }

    @Override
    public boolean acceptInvalidRecord(long offset, String detail) {
      return acceptRecord(offset, "invalid");
    }

    @Override
    public void setFailedOffset(long offset) {
      failedOffset = offset;
    }
  }
}
