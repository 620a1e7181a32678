package dev.weir.state.snapshot;

import dev.weir.state.SnapshotBundle;
import dev.weir.state.SnapshotPart;
import dev.weir.state.StateHandle;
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
 * or copied by the caller.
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

  /** Returns the objects that hold the tables of {@code handles}, with their full names. Blocks. */
  public List<ObjectInfo> listTableObjects(List<StateHandle> handles) throws IOException {
    SortedSet<String> sourceNames = new TreeSet<>();
    for (StateHandle handle : listStoredHandles(handles))
      RunSet.listTables(loadRoot(handle).runs())
          .forEach(table -> sourceNames.add(resolveName(table.getObjectName())));
    return findObjects(sourceNames);
  }

  /**
   * Returns the target job's version of each handle. Blocks.
   *
   * @param copyNames the target job's name for each full name from {@link #listTableObjects}
   */
  public Map<StateHandle, StateHandle> relocateSnapshots(
      List<StateHandle> handles, Map<String, String> copyNames) throws IOException {
    return storeRoots(
        handles, createParts(handles, name -> Objects.requireNonNull(copyNames.get(name), name)));
  }

  /**
   * Like {@link #relocateSnapshots}, but the results reference the source job's tables. That job
   * must keep the snapshots for as long as the target job references a shared name.
   */
  public Map<StateHandle, StateHandle> shareSnapshots(List<StateHandle> handles)
      throws IOException {
    SortedSet<String> sourceNames = new TreeSet<>();
    List<SnapshotPart> parts =
        createParts(
            handles,
            name -> {
              sourceNames.add(name);
              return ObjectNames.createSharedName(name);
            });
    var _ = findObjects(sourceNames);
    return storeRoots(handles, parts);
  }

  private static List<StateHandle> listStoredHandles(List<StateHandle> handles) {
    return handles.stream().filter(handle -> handle.rootObject() != null).distinct().toList();
  }

  private SnapshotRoot loadRoot(StateHandle handle) throws IOException {
    return SnapshotRoot.loadRoot(store.withPrefix(sourcePrefix), handle);
  }

  private String resolveName(String sourceName) {
    return ObjectNames.resolveName(sourcePrefix, sourceName);
  }

  /** {@code nameMapper} gets the full name of each table's object. */
  private List<SnapshotPart> createParts(
      List<StateHandle> handles, UnaryOperator<String> nameMapper) throws IOException {
    List<SnapshotPart> parts = new ArrayList<>();
    for (StateHandle handle : listStoredHandles(handles))
      parts.add(
          relocateRoot(
              handle,
              loadRoot(handle),
              location ->
                  new TableLocation(
                      nameMapper.apply(resolveName(location.objectName())), location.offset())));
    return parts;
  }

  private Map<StateHandle, StateHandle> storeRoots(
      List<StateHandle> handles, List<SnapshotPart> parts) throws IOException {
    List<StateHandle> storedHandles = new ArrayList<>();
    for (SnapshotBundle bundle : SnapshotBundle.groupParts(parts)) {
      UploadNames names = new UploadNames(namePrefix + "roots" + storedHandles.size());
      storedHandles.addAll(bundle.uploadBundle(store.withPrefix(targetPrefix), names));
    }
    Map<StateHandle, StateHandle> copies = new HashMap<>();
    handles.forEach(handle -> copies.put(handle, handle));
    listStoredHandles(handles).forEach(handle -> copies.put(handle, storedHandles.removeFirst()));
    return copies;
  }

  /** The source job may itself share the objects of other jobs. */
  private List<ObjectInfo> findObjects(SortedSet<String> sourceNames) throws IOException {
    Set<String> listedPrefixes = new HashSet<>();
    Map<String, ObjectInfo> objectsByName = new HashMap<>();
    List<ObjectInfo> objects = new ArrayList<>();
    for (String name : sourceNames) {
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
