package dev.weir.connectors.kafka.sink;

import org.apache.kafka.common.record.internal.RecordBatch;

/** The producer id and producer epoch that the transaction coordinator assigned. */
record ProducerIdentity(long id, short epoch) {
  boolean hasWritten(RecordBatch batch) {
    return batch.producerId() == id && batch.producerEpoch() == epoch;
  }
}
