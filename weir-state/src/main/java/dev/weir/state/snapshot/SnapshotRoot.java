package dev.weir.state.snapshot;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.LittleEndian;
import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.table.Checksums;
import dev.weir.state.table.Run;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The object that describes one task's snapshot. Runs that rarely change are in a nested root, so
 * that they are not written at each checkpoint. The last four bytes are the CRC32C of the others.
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
  private static final int FORMAT_VERSION = 1;

  byte[] encodeRoot() {
    ByteArrayOutput output = new ByteArrayOutput(256);
    output.writeInt(FORMAT_VERSION);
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

  /** Reads and verifies a root. Its {@link #runs} include those of the nested roots. */
  public static SnapshotRoot loadRoot(ObjectStore objects, String name) throws IOException {
    byte[] bytes = objects.getObject(name);
    int length = bytes.length - Integer.BYTES;
    if (length < Integer.BYTES) {
      throw new CorruptObjectException(name, "it has only %d bytes".formatted(bytes.length));
    }
    Checksums.checkChecksum(name, bytes, 0, length, LittleEndian.getInt(bytes, length));
    ByteArrayInput input = new ByteArrayInput(bytes);
    Checksums.checkVersion(name, input.readInt(), FORMAT_VERSION);
    List<StateDescriptor> states = new ArrayList<>();
    for (long i = input.readVarLong(); i > 0; i--)
      states.add(StateDescriptor.readDescriptor(input));
    List<Run> runs = new ArrayList<>();
    for (long i = input.readVarLong(); i > 0; i--) runs.add(Run.readRun(input));
    List<String> nestedRoots = StateDescriptor.readStrings(input);
    for (String nestedRoot : nestedRoots) runs.addAll(loadRoot(objects, nestedRoot).runs);
    List<String> reservedNames = StateDescriptor.readStrings(input);
    return new SnapshotRoot(
        states, runs, nestedRoots, reservedNames, input.readVarLong(), input.readVarLong());
  }
}
