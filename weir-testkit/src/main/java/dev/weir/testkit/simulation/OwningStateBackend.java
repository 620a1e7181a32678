package dev.weir.testkit.simulation;

import dev.weir.state.DetachedRows;
import dev.weir.state.KeyedStore;
import dev.weir.state.StateBackend;
import dev.weir.state.StateUsage;
import dev.weir.state.StoreSpec;
import dev.weir.state.TieredStateBackend;
import dev.weir.state.WarmedTables;
import dev.weir.state.read.SnapshotViews;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Closes its stores with itself, because a simulated crash does not free their native memory. */
final class OwningStateBackend implements StateBackend {
  private final TieredStateBackend backend;
  private final Map<KeyedStore, StoreSpec> openStores = new LinkedHashMap<>();
  private final Map<String, Long> latestEpochsByJobId = new HashMap<>();
  private final Set<OwnedRows> detachedRows = new LinkedHashSet<>();

  /** Fails if it is used after its ownership has passed on. */
  private final class OwnedRows implements DetachedRows {
    private final DetachedRows rows;

    OwnedRows(DetachedRows rows) {
      this.rows = rows;
      detachedRows.add(this);
    }

    DetachedRows releaseRows() {
      if (!detachedRows.remove(this)) throw new AssertionError("Detached rows have two owners");
      return rows;
    }

    @Override
    public void close() {
      releaseRows().close();
    }
  }

  OwningStateBackend(TieredStateBackend backend) {
    this.backend = backend;
  }

  long getNativeByteCount() {
    return backend.getNativeByteCount();
  }

  /** Returns the open stores of epochs that this backend has seen a successor of. */
  List<StoreSpec> listStaleStores() {
    return openStores.values().stream()
        .filter(spec -> spec.namer().epoch() < latestEpochsByJobId.getOrDefault(spec.jobId(), 0L))
        .toList();
  }

  @Override
  public KeyedStore openStore(StoreSpec spec) throws IOException {
    return openStore(spec, null);
  }

  @Override
  public KeyedStore openStore(StoreSpec spec, @Nullable DetachedRows rows) throws IOException {
    KeyedStore store =
        backend.openStore(spec, rows == null ? null : ((OwnedRows) rows).releaseRows());
    openStores.put(store, spec);
    latestEpochsByJobId.merge(spec.jobId(), spec.namer().epoch(), Math::max);
    return (KeyedStore)
        Proxy.newProxyInstance(
            KeyedStore.class.getClassLoader(),
            new Class<?>[] {KeyedStore.class},
            (_, method, arguments) -> {
              if (method.getName().equals("close")) openStores.remove(store);
              if (method.getName().equals("retainRows"))
                return store.retainRows().thenApply(retained -> retained.map(OwnedRows::new));
              try {
                return method.invoke(store, arguments);
              } catch (InvocationTargetException exception) {
                throw Objects.requireNonNull(exception.getCause());
              }
            });
  }

  @Override
  public void rehearseRestore(StoreSpec spec) throws IOException {
    backend.rehearseRestore(spec);
  }

  @Override
  public WarmedTables warmTables(StoreSpec spec, long maxHistoryBytes) throws IOException {
    return backend.warmTables(spec, maxHistoryBytes);
  }

  @Override
  public SnapshotViews createViews(String jobId, ObjectStore objects) {
    return backend.createViews(jobId, objects);
  }

  @Override
  public void reportSuspectObjects(List<String> names) {
    backend.reportSuspectObjects(names);
  }

  @Override
  public long getVerifiedTableCount(String jobId) {
    return backend.getVerifiedTableCount(jobId);
  }

  @Override
  public StateUsage measureUsage() {
    return backend.measureUsage();
  }

  @Override
  public void retainLocalFiles(List<String> jobIds) {
    backend.retainLocalFiles(jobIds);
  }

  @Override
  public void deleteLocalFiles(String jobId) {
    backend.deleteLocalFiles(jobId);
  }

  @Override
  public void close() {
    openStores.keySet().forEach(KeyedStore::close);
    List.copyOf(detachedRows).forEach(OwnedRows::close);
    backend.close();
  }
}
