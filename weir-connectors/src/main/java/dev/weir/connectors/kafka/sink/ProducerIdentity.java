package dev.weir.connectors.kafka.sink;

/** The producer id and producer epoch that the transaction coordinator assigned. */
record ProducerIdentity(long id, short epoch) {}
