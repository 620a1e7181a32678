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
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * Gives the snapshots of one job to another. The roots are written anew. Their tables are shared,
 * or copied by the store.
 *
 * @param sourcePrefix the prefix of the job that has the snapshots
 * @param targetPrefix the prefix of the job that gets them
 * @param namePrefix starts each new name; from {@link ObjectNames#createName}, and never reused
 * @param listingObserver gets each listing of the source objects, with their full names
 */
public record SnapshotCopier(
    ObjectStore store,
    String sourcePrefix,
    String targetPrefix,
    String namePrefix,
    Consumer<List<ObjectInfo>> listingObserver) {
  public SnapshotCopier(
      ObjectStore store, String sourcePrefix, String targetPrefix, String namePrefix) {
    this(store, sourcePrefix, targetPrefix, namePrefix, _ -> {});
  }

  private interface TableTransfer {
    /** Returns the name by which the target job references each of {@code sources}. */
    List<String> transferObjects(List<ObjectInfo> sources) throws IOException;
  }

  /** Returns the copy of each handle. Blocks. */
  public Map<StateHandle, StateHandle> copySnapshots(List<StateHandle> handles) throws IOException {
    return transferSnapshots(handles, this::copyObjects);
  }

  /**
   * Like {@link #copySnapshots}, but the results reference the source job's tables. That job must
   * keep the snapshots for as long as the target job references a shared name.
   */
  public Map<StateHandle, StateHandle> shareSnapshots(List<StateHandle> handles)
      throws IOException {
    return transferSnapshots(
        handles,
        sources ->
            sources.stream().map(source -> ObjectNames.createSharedName(source.name())).toList());
  }

  private Map<StateHandle, StateHandle> transferSnapshots(
      List<StateHandle> handles, TableTransfer transfer) throws IOException {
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
    Iterator<String> newNames = transfer.transferObjects(findObjects(sourceNames)).iterator();
    Map<String, String> targetNames = new HashMap<>();
    sourceNames.forEach(name -> targetNames.put(name, newNames.next()));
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

  /** The source job may itself share the objects of other jobs. */
  private List<ObjectInfo> findObjects(SortedSet<String> sourceNames) throws IOException {
    Set<String> listedPrefixes = new HashSet<>();
    Map<String, ObjectInfo> objectsByName = new HashMap<>();
    List<ObjectInfo> objects = new ArrayList<>();
    for (String sourceName : sourceNames) {
      String name = ObjectNames.resolveName(sourcePrefix, sourceName);
      String prefix = name.substring(0, name.lastIndexOf('/') + 1);
      if (listedPrefixes.add(prefix)) {
        List<ObjectInfo> listing = store.listObjects(prefix);
        listingObserver.accept(listing);
        listing.forEach(object -> objectsByName.put(object.name(), object));
      }
      ObjectInfo object = objectsByName.get(name);
      if (object == null) throw new ObjectNotFoundException(name);
      objects.add(object);
    }
    return objects;
  }

  private List<String> copyObjects(List<ObjectInfo> sources) throws IOException {
    List<ObjectCopy> copies = new ArrayList<>();
    for (ObjectInfo source : sources) {
      copies.add(
          new ObjectCopy(source, new UploadNames(targetPrefix + namePrefix + copies.size())));
    }
    return store.copyObjects(copies).stream()
        .map(name -> name.substring(targetPrefix.length()))
        .toList();
  }

  private static SnapshotPart createPart(
      StateHandle handle, SnapshotRoot root, Map<String, String> targetNames) {
    return relocateRoot(
        handle,
        root,
        location ->
            new TableLocation(
                Objects.requireNonNull(targetNames.get(location.objectName())), location.offset()));
  }

  /**
   * Encodes {@code root}, without nested roots, for tables at the locations from {@code mapper}.
   */
  public static SnapshotPart relocateRoot(
      StateHandle handle, SnapshotRoot root, UnaryOperator<TableLocation> mapper) {
    List<Run> runs = root.runs().stream().map(run -> run.mapLocations(mapper)).toList();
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
