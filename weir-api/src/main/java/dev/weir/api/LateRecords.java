package dev.weir.api;

/** An operator's output of late records, which a job must consume or discard explicitly. */
record LateRecords<T>(DataStream<T> stream) {
  /** {@code operator} and {@code getterName} are for the error message. */
  static <T> LateRecords<T> requireConsumer(
      DataStream<T> stream, String operator, String name, String getterName) {
    stream.pipeline.requireConsumer(
        stream.ports.getFirst(),
        "The late records of the %s \"%s\" have no consumer; write %s() to an output, or call discardLateRecords()"
            .formatted(operator, name, getterName));
    return new LateRecords<>(stream);
  }

  static <T> LateRecords<T> requireConsumer(DataStream<T> stream, String operator, String name) {
    return requireConsumer(stream, operator, name, "getLateRecords");
  }

  void discardRecords() {
    stream.pipeline.waiveConsumer(stream.ports.getFirst());
  }
}
