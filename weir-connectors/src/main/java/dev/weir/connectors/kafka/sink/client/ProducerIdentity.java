package dev.weir.connectors.kafka.sink.client;

import org.apache.kafka.common.record.internal.RecordBatch;

/** The producer id and producer epoch that the transaction coordinator assigned. */
public record ProducerIdentity(long id, short epoch) {
  public static ProducerIdentity readIdentity(RecordBatch batch) {
    return new ProducerIdentity(batch.producerId(), batch.producerEpoch());
  }

  /** A transaction's marker has its epoch or the next, which no transaction uses. */
  public boolean isEndedBy(ProducerIdentity marker) {
    return marker.id == id && (marker.epoch == epoch || marker.epoch == epoch + 1);
  }
}
