package dev.weir.runtime.backup;

import dev.weir.runtime.storage.ObjectStores;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;

/** The store and the name of a {@link BackupSet} that is being written. Its methods block. */
public record BackupTarget(String location, String name) {
  /** Precedes each S3 variable that applies only to the stores of backups. */
  private static final String VARIABLE_PREFIX = "WEIR_BACKUP_";

  /** Creates a missing directory. */
  ObjectStore createStore() throws IOException {
    return ObjectStores.openStore(location, selectVariables(System.getenv()));
  }

  /** Refuses a directory that lacks the set, as one that this machine does not share does. */
  public ObjectStore openStore() throws IOException {
    return location.contains("://")
        ? createStore()
        : ObjectStores.openExistingStore(
            location, BackupSet.getPrefix(name).replaceFirst("/$", ""));
  }

  /** Returns the checkpoints of the complete backups. */
  public NavigableSet<Long> listCheckpoints() throws IOException {
    try (ObjectStore store = openStore()) {
      return new BackupSet(store, name).listBackups().navigableKeySet();
    }
  }

  /**
   * One variable with the prefix hides all S3 variables without it, so that no two identities mix.
   */
  static Map<String, String> selectVariables(Map<String, String> environment) {
    if (environment.keySet().stream().noneMatch(name -> name.startsWith(VARIABLE_PREFIX)))
      return environment;
    Map<String, String> variables = new HashMap<>(environment);
    variables.keySet().removeIf(name -> name.startsWith("AWS_") || name.startsWith("WEIR_S3_"));
    environment.forEach(
        (name, value) -> {
          if (name.startsWith(VARIABLE_PREFIX))
            variables.put(name.substring(VARIABLE_PREFIX.length()), value);
        });
    return variables;
  }
}
