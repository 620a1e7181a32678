package dev.weir.state.snapshot;

import dev.weir.state.SnapshotBundle;
import dev.weir.state.SnapshotPart;
import dev.weir.state.StateHandle;
import dev.weir.state.storage.ObjectCopy;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.storage.UploadNames;
import dev.weir.state.table.Run;
import dev.weir.state.table.TableLocation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Copies snapshots from one job to another. The store copies the tables. Their names depend on the
 * tries that succeed, so the roots are written anew.
 *
 * @param sourcePrefix the prefix of the job that has the snapshots
 * @param targetPrefix the prefix of the job that gets them
 * @param namePrefix starts each new name; from {@link ObjectNames#createName}, and never reused
 */
public record SnapshotCopier(
    ObjectStore store, String sourcePrefix, String targetPrefix, String namePrefix) {
  /** Returns the copy of each handle. Blocks. */
  public Map<StateHandle, StateHandle> copySnapshots(List<StateHandle> handles) throws IOException {
    Map<StateHandle, StateHandle> copies = new HashMap<>();
    Map<StateHandle, SnapshotRoot> roots = new LinkedHashMap<>();
    SortedSet<String> sourceNames = new TreeSet<>();
    for (StateHandle handle : handles) {
      if (handle.rootObject() == null) {
        copies.put(handle, handle);
        continue;
      }
      SnapshotRoot root = SnapshotRoot.loadRoot(store.withPrefix(sourcePrefix), handle);
      roots.put(handle, root);
      RunSet.listTables(root.runs()).forEach(table -> sourceNames.add(table.getObjectName()));
    }
    Map<String, String> targetNames = copyObjects(List.copyOf(sourceNames));
    List<SnapshotPart> parts = new ArrayList<>();
    roots.forEach((handle, root) -> parts.add(createPart(handle, root, targetNames)));
    List<StateHandle> storedHandles = new ArrayList<>();
    for (SnapshotBundle bundle : SnapshotBundle.groupParts(parts)) {
      UploadNames names = new UploadNames(namePrefix + "roots" + storedHandles.size());
      storedHandles.addAll(bundle.uploadBundle(store.withPrefix(targetPrefix), names));
    }
    roots.keySet().forEach(handle -> copies.put(handle, storedHandles.removeFirst()));
    return copies;
  }

  /** Returns the name of each object's copy. */
  private Map<String, String> copyObjects(List<String> sourceNames) throws IOException {
    Map<String, ObjectInfo> objectsByName = new HashMap<>();
    for (ObjectInfo object : store.listObjects(sourcePrefix + ObjectNames.DATA_PREFIX)) {
      objectsByName.put(object.name(), object);
    }
    List<ObjectCopy> copies = new ArrayList<>();
    for (String name : sourceNames) {
      ObjectInfo source = objectsByName.get(sourcePrefix + name);
      if (source == null) throw new ObjectNotFoundException(sourcePrefix + name);
      copies.add(
          new ObjectCopy(source, new UploadNames(targetPrefix + namePrefix + copies.size())));
    }
    Map<String, String> targetNames = new HashMap<>();
    for (String name : store.copyObjects(copies)) {
      targetNames.put(sourceNames.get(targetNames.size()), name.substring(targetPrefix.length()));
    }
    return targetNames;
  }

  private static SnapshotPart createPart(
      StateHandle handle, SnapshotRoot root, Map<String, String> targetNames) {
    List<Run> runs = new ArrayList<>();
    for (Run run : root.runs()) {
      runs.add(
          run.mapLocations(
              location ->
                  new TableLocation(
                      Objects.requireNonNull(targetNames.get(location.objectName())),
                      location.offset())));
    }
    byte[] bytes =
        new SnapshotRoot(
                root.states(), runs, List.of(), List.of(), root.rowCount(), root.rowBytes())
            .encodeRoot(0);
    return new SnapshotPart(
        bytes,
        (name, offset) ->
            new StateHandle(
                handle.keyGroups(), name, offset, bytes.length, handle.stateByteCount(), 0, 0));
  }
}
