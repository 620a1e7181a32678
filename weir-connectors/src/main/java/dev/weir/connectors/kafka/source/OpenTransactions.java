package dev.weir.connectors.kafka.source;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The transactions of which a table's reader has passed a batch, but not the marker. Unlike a
 * broker's list of aborted transactions, they do not depend on how far a replica has compacted.
 */
record OpenTransactions(Map<Long, Transaction> transactionsByProducerId) {
  static final OpenTransactions NONE = new OpenTransactions(Map.of());

  /** {@code nextOffset} is the end of the first batch that the reader has passed. */
  record Transaction(long nextOffset, boolean isAborted) {}

  /** Returns the transactions after a transactional batch. Passing one again changes nothing. */
  OpenTransactions passBatch(
      long producerId, boolean isControl, long nextOffset, Set<Long> abortedProducerIds) {
    Transaction open = transactionsByProducerId.get(producerId);
    boolean isAborted = abortedProducerIds.contains(producerId);
    if (isControl ? open == null : open != null && open.isAborted() == isAborted) return this;
    Map<Long, Transaction> transactions = new HashMap<>(transactionsByProducerId);
    if (isControl) transactions.remove(producerId);
    else transactions.put(producerId, new Transaction(nextOffset, isAborted));
    return new OpenTransactions(transactions);
  }

  /** Returns {@code /PRODUCER_ID:NEXT_OFFSET:IS_ABORTED} for each transaction. */
  String formatTransactions() {
    return transactionsByProducerId.entrySet().stream()
        .sorted(Map.Entry.comparingByKey())
        .map(
            entry ->
                "/"
                    + entry.getKey()
                    + ":"
                    + entry.getValue().nextOffset()
                    + ":"
                    + entry.getValue().isAborted())
        .collect(Collectors.joining());
  }

  /** Ignores the start of {@code text}, up to its first slash. */
  static OpenTransactions parseTransactions(String text) {
    Map<Long, Transaction> transactions = new HashMap<>();
    String[] entries = text.split("/", -1);
    for (int index = 1; index < entries.length; index++) {
      String[] fields = entries[index].split(":", -1);
      if (fields.length != 3) throw new IllegalArgumentException(entries[index]);
      transactions.put(
          Long.valueOf(fields[0]),
          new Transaction(Long.parseLong(fields[1]), Boolean.parseBoolean(fields[2])));
    }
    return new OpenTransactions(transactions);
  }
}
