package dev.weir.testkit.simulation;

import dev.weir.state.KeyedStore;
import dev.weir.state.StateBackend;
import dev.weir.state.StoreSpec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Closes its stores with itself, because a simulated crash does not free their native memory. */
final class OwningStateBackend implements StateBackend {
  private final StateBackend backend;
  private final List<KeyedStore> stores = new ArrayList<>();

  OwningStateBackend(StateBackend backend) {
    this.backend = backend;
  }

  @Override
  public KeyedStore openStore(StoreSpec spec) throws IOException {
    KeyedStore store = backend.openStore(spec);
    stores.add(store);
    return store;
  }

  @Override
  public void deleteLocalFiles(String jobId) {
    backend.deleteLocalFiles(jobId);
  }

  @Override
  public void close() {
    stores.forEach(KeyedStore::close);
    backend.close();
  }
}
