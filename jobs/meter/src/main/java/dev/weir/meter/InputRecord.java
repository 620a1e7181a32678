package dev.weir.meter;

import static dev.weir.api.source.ProtobufSchema.Type.INT64;
import static dev.weir.api.source.ProtobufSchema.Type.SINT64;

import dev.weir.api.source.InputFormat;
import dev.weir.api.source.ProtobufSchema;
import java.util.List;

/** A valid input record. The constructors reject all others (rule 1). */
sealed interface InputRecord permits Reading, Heartbeat {
  static InputFormat<InputRecord> createFormat(List<String> heartbeatFields) {
    return new StrictHeartbeatFormat(
            InputFormat.forSealedInterface(InputRecord.class), heartbeatFields)
        .withProtobufSchema(
            new ProtobufSchema()
                .withField(INT64, "meter_id", 1)
                .withField(INT64, "feeder_id", 2)
                .withField(INT64, "timestamp", 3)
                .withField(INT64, "received_at", 4)
                .withOptionalField(SINT64, "energy_milliwh", 5));
  }

  long timestamp();

  long receivedAt();
}
