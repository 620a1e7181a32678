package dev.weir.connectors;

import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A row of an upsert stream with nulls and deletes. */
public record Account(
    long id,
    String region,
    Instant opened,
    @Nullable Long credit,
    @Nullable Instant paid,
    boolean closed) {
  public static OutputSchema<Account> createStream(String... keyColumns) {
    return OutputSchema.forUpserts(
        "rows", RowFormat.forRecord(Account.class).withDeletes("closed"), List.of(keyColumns));
  }

  public static Account createUpsert(long id, @Nullable Long credit) {
    return new Account(
        id,
        "north",
        Instant.EPOCH,
        credit,
        credit == null ? null : Instant.ofEpochSecond(credit),
        false);
  }

  public static Account createDelete(long id) {
    return new Account(id, "north", null, null, null, true);
  }
}
