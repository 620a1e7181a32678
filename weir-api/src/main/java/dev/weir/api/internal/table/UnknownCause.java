package dev.weir.api.internal.table;

import dev.weir.api.JobHaltedException;

/** Why a reread could not determine the row of a key. A later change of the key determines it. */
enum UnknownCause {
  EXPIRED("one of them may have deleted the row, whose own record retention has removed"),
  INVALID("one of them may have changed the row before the key's later, invalid record");

  private final String description;

  UnknownCause(String description) {
    this.description = description;
  }

  JobHaltedException createHalt(String tableName, Object key) {
    return new JobHaltedException(
        describeUnknownRow("table " + tableName, key)
            + ", or resume with a job that reads the table under a new name, which loads only the rows that the topic has.");
  }

  /** Returns a message that lacks its last alternative and its full stop. */
  String describeUnknownRow(String subject, Object key) {
    return "The row of the key %s in the %s is unknown: compaction has removed records that the job had not read, and %s. Write the row or a tombstone of each such key to the table's topic and resume"
        .formatted(key, subject, description);
  }
}
