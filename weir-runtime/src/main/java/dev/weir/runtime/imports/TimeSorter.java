package dev.weir.runtime.imports;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.LittleEndian;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A stable external sort of rows by time. Many rows share a time, so it sorts and merges whole
 * <em>groups</em>: the rows of one time that were buffered together. In the buffer, a group is a
 * linked list of <em>chunks</em>: consecutive rows after their length and the next chunk's
 * position.
 */
final class TimeSorter implements AutoCloseable {
  /** The heap of a group without its rows. */
  private static final int GROUP_BYTES = 128;

  private static final int CHUNK_HEADER_BYTES = 2 * Integer.BYTES;

  private static final int STREAM_BUFFER_BYTES = 32 << 10;

  @FunctionalInterface
  interface RowsConsumer {
    /** The bytes from {@code start} to {@code end} are whole rows. */
    void acceptRows(byte[] bytes, int start, int end) throws IOException;
  }

  private static final class Group {
    int firstChunk;
    int lastChunk;
    int length;
  }

  /** A temporary file of groups in time order, each after its time and length. */
  private record SortedFile(int index, FileChannel channel, int groupCount) {}

  private record FileCursor(int fileIndex, DataInputStream input, long time, int remainingCount) {}

  private final Path temporaryDirectory;
  private final int bufferBytes;
  private final List<SortedFile> files = new ArrayList<>();
  private final ByteArrayOutput buffer = new ByteArrayOutput(STREAM_BUFFER_BYTES);
  private final Map<Long, Group> groupsByTime = new HashMap<>();
  private @Nullable Group latestGroup;
  private long latestTime;

  TimeSorter(Path temporaryDirectory, int bufferBytes) {
    this.temporaryDirectory = temporaryDirectory;
    this.bufferBytes = bufferBytes;
  }

  /** Adds a row that consists of two numbers and {@code length} bytes. */
  void addRow(long time, int partitionIndex, long offset, byte[] bytes, int start, int length)
      throws IOException {
    Group group = latestGroup == null || time != latestTime ? beginChunk(time) : latestGroup;
    int previousLength = buffer.getLength();
    buffer.writeSignedVarLong(partitionIndex);
    buffer.writeSignedVarLong(offset);
    buffer.writeBytes(bytes, start, length);
    group.length += buffer.getLength() - previousLength;
    LittleEndian.putInt(
        buffer.getArray(),
        group.lastChunk,
        buffer.getLength() - group.lastChunk - CHUNK_HEADER_BYTES);
    if (buffer.getLength() + (long) GROUP_BYTES * groupsByTime.size() >= bufferBytes) writeFile();
  }

  private Group beginChunk(long time) {
    int chunk = buffer.reserveBytes(CHUNK_HEADER_BYTES);
    Group group = groupsByTime.computeIfAbsent(time, _ -> new Group());
    if (group.length == 0) group.firstChunk = chunk;
    else LittleEndian.putInt(buffer.getArray(), group.lastChunk + Integer.BYTES, chunk);
    group.lastChunk = chunk;
    latestGroup = group;
    latestTime = time;
    return group;
  }

  private void readChunks(Group group, RowsConsumer consumer) throws IOException {
    byte[] bytes = buffer.getArray();
    for (int chunk = group.firstChunk;
        ;
        chunk = LittleEndian.getInt(bytes, chunk + Integer.BYTES)) {
      int start = chunk + CHUNK_HEADER_BYTES;
      consumer.acceptRows(bytes, start, start + LittleEndian.getInt(bytes, chunk));
      if (chunk == group.lastChunk) return;
    }
  }

  /** The file is unlinked when it is opened, so a killed process leaves none. */
  private void writeFile() throws IOException {
    FileChannel channel =
        FileChannel.open(
            Files.createTempFile(temporaryDirectory, "weir-import-", null),
            READ,
            WRITE,
            DELETE_ON_CLOSE);
    files.add(new SortedFile(files.size(), channel, groupsByTime.size()));
    DataOutputStream output =
        new DataOutputStream(
            new BufferedOutputStream(Channels.newOutputStream(channel), STREAM_BUFFER_BYTES));
    try {
      for (Map.Entry<Long, Group> group : new TreeMap<>(groupsByTime).entrySet()) {
        output.writeLong(group.getKey());
        output.writeInt(group.getValue().length);
        readChunks(
            group.getValue(), (bytes, start, end) -> output.write(bytes, start, end - start));
      }
      output.flush();
    } catch (IOException exception) {
      throw new IOException(
          "Cannot write to --temporary-directory=%s: %s"
              .formatted(temporaryDirectory, exception.getMessage()),
          exception);
    }
    groupsByTime.clear();
    latestGroup = null;
    buffer.truncateTo(0);
  }

  /** Passes all rows in time order, and those of one time in the order of their addition. */
  void readRows(RowsConsumer consumer) throws IOException {
    if (files.isEmpty()) {
      for (Group group : new TreeMap<>(groupsByTime).values()) readChunks(group, consumer);
      return;
    }
    if (!groupsByTime.isEmpty()) writeFile();
    PriorityQueue<FileCursor> cursors =
        new PriorityQueue<>(
            Comparator.comparingLong(FileCursor::time).thenComparingInt(FileCursor::fileIndex));
    for (SortedFile file : files) {
      DataInputStream input =
          new DataInputStream(
              new BufferedInputStream(
                  Channels.newInputStream(file.channel().position(0)), STREAM_BUFFER_BYTES));
      cursors.add(new FileCursor(file.index(), input, input.readLong(), file.groupCount() - 1));
    }
    byte[] bytes = buffer.getArray(); // Each group has fitted into it.
    for (FileCursor cursor; (cursor = cursors.poll()) != null; ) {
      DataInputStream input = cursor.input();
      int length = input.readInt();
      input.readFully(bytes, 0, length);
      consumer.acceptRows(bytes, 0, length);
      if (cursor.remainingCount() > 0)
        cursors.add(
            new FileCursor(
                cursor.fileIndex(), input, input.readLong(), cursor.remainingCount() - 1));
    }
  }

  @Override
  public void close() throws IOException {
    for (SortedFile file : files) file.channel().close();
  }
}
