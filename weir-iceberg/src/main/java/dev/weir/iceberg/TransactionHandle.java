package dev.weir.iceberg;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/**
 * What a worker needs to write files for a transaction.
 *
 * @param upsertKeys the key columns of each stream; none for an append stream
 */
record TransactionHandle(long checkpoint, String directory, Map<String, List<String>> upsertKeys) {
  private static final ObjectMapper JSON = new ObjectMapper();

  static TransactionHandle decodeHandle(byte[] bytes) throws IOException {
    return JSON.readValue(bytes, TransactionHandle.class);
  }

  byte[] encodeHandle() throws IOException {
    return JSON.writeValueAsBytes(this);
  }
}
