package dev.weir.state.snapshot;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.LittleEndian;
import dev.weir.state.StateHandle;
import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.table.Checksums;
import dev.weir.state.table.Run;
import dev.weir.state.table.TableLocation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Describes one task's snapshot. It follows the snapshot's inline tables, in an object that other
 * tasks' snapshots may share. Runs that rarely change are in a nested root, so that they are not
 * written at each checkpoint. The last four bytes are the CRC32C of the others.
 *
 * @param nestedRoots objects of this format whose runs belong to the snapshot too
 * @param reservedNames the objects that running compactions may write
 * @param rowCount the rows of the key tree if all were in memory, otherwise 0
 * @param rowBytes the size of those rows
 */
public record SnapshotRoot(
    List<StateDescriptor> states,
    List<Run> runs,
    List<String> nestedRoots,
    List<String> reservedNames,
    long rowCount,
    long rowBytes) {
  private static final int FORMAT_VERSION = 3;

  /** The runs of timers have no start time up to this version. */
  private static final int SECOND_VERSION = 2;

  /** Version 1 has no inline tables, and each of its tables is a whole object. */
  private static final int FIRST_VERSION = 1;

  /** Encodes a root that follows {@code inlineBytes} of inline tables. */
  byte[] encodeRoot(int inlineBytes) {
    ByteArrayOutput output = new ByteArrayOutput(256);
    output.writeInt(FORMAT_VERSION);
    output.writeVarLong(inlineBytes);
    output.writeVarLong(states.size());
    states.forEach(state -> state.writeDescriptor(output));
    output.writeVarLong(runs.size());
    runs.forEach(run -> run.writeRun(output));
    StateDescriptor.writeStrings(nestedRoots, output);
    StateDescriptor.writeStrings(reservedNames, output);
    output.writeVarLong(rowCount);
    output.writeVarLong(rowBytes);
    output.writeInt(Checksums.computeChecksum(output.getArray(), 0, output.getLength()));
    return output.toByteArray();
  }

  SnapshotRoot resolveLocations(TableLocation inlineStart) {
    return withRuns(runs.stream().map(run -> run.resolveLocations(inlineStart)).toList());
  }

  SnapshotRoot withRuns(List<Run> newRuns) {
    return new SnapshotRoot(states, newRuns, nestedRoots, reservedNames, rowCount, rowBytes);
  }

  /** Returns the names that a root references or has reserved, given that it has all its runs. */
  public Set<String> listReferencedObjects(String rootName) {
    Set<String> names = new HashSet<>(nestedRoots);
    names.add(rootName);
    names.addAll(reservedNames);
    RunSet.listTables(runs).forEach(table -> names.add(table.getObjectName()));
    return names;
  }

  /**
   * Reads and verifies the root of a handle that has one. Its {@link #runs} have absolute
   * locations, and include those of the nested roots.
   */
  public static SnapshotRoot loadRoot(ObjectStore objects, StateHandle handle) throws IOException {
    return loadRoot(
        objects,
        Objects.requireNonNull(handle.rootObject()),
        handle.rootOffset(),
        handle.rootLength());
  }

  private static SnapshotRoot loadRoot(ObjectStore objects, String name, int offset, int byteCount)
      throws IOException {
    byte[] bytes =
        byteCount == 0 ? objects.getObject(name) : objects.getRange(name, offset, byteCount);
    return parseRoot(objects, name, offset, bytes);
  }

  /** Like {@link #loadRoot}, for the {@code bytes} at {@code offset} of the object {@code name}. */
  public static SnapshotRoot parseRoot(ObjectStore objects, String name, int offset, byte[] bytes)
      throws IOException {
    int length = bytes.length - Integer.BYTES;
    if (length < Integer.BYTES) {
      throw new CorruptObjectException(name, "it has only %d bytes".formatted(bytes.length));
    }
    Checksums.checkChecksum(name, bytes, 0, length, LittleEndian.getInt(bytes, length));
    ByteArrayInput input = new ByteArrayInput(bytes);
    int version = input.readInt();
    boolean hasOffsets = version != FIRST_VERSION;
    boolean hasStartTimes = hasOffsets && version != SECOND_VERSION;
    if (hasStartTimes) Checksums.checkVersion(name, version, FORMAT_VERSION);
    int inlineBytes = hasOffsets ? (int) input.readVarLong() : 0;
    TableLocation inlineStart = new TableLocation(name, offset - inlineBytes);
    List<StateDescriptor> states = new ArrayList<>();
    for (long i = input.readVarLong(); i > 0; i--)
      states.add(StateDescriptor.readDescriptor(input));
    List<Run> runs = new ArrayList<>();
    for (long i = input.readVarLong(); i > 0; i--) {
      runs.add(Run.readRun(input, hasOffsets, hasStartTimes).resolveLocations(inlineStart));
    }
    List<String> nestedRoots = StateDescriptor.readStrings(input);
    for (String nestedRoot : nestedRoots) runs.addAll(loadRoot(objects, nestedRoot, 0, 0).runs);
    List<String> reservedNames = StateDescriptor.readStrings(input);
    return new SnapshotRoot(
        states, runs, nestedRoots, reservedNames, input.readVarLong(), input.readVarLong());
  }
}
