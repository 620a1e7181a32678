package dev.weir.connectors.kafka.sink.format;

/** The bytes of a record's value. The names are stored. */
public enum ValueFormat {
  JSON,
  CONFLUENT_AVRO,
  CONFLUENT_PROTOBUF
}
