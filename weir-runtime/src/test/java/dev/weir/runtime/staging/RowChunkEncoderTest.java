package dev.weir.runtime.staging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.internal.ColumnValues;
import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RowChunkEncoderTest {
  private static final RowFormat<Long> FORMAT =
      new RowFormat<Long>().withString("name", id -> "row" + id).withLong("id", id -> id);
  private static final OutputSchema<Long> SCHEMA =
      new OutputSchema<>("rows", FORMAT, FORMAT.findColumns(List.of("id")), true);

  /**
   * Saved checkpoints have such chunks: the header, an LZ4 token, and one row with its key first.
   */
  @Test
  void readsVersionOne() {
    byte[] chunk =
        HexFormat.of()
            .parseHex(
                "0100000015" + "f006" + "1500000008000000" + "0700000000000000" + "04726f7737");
    ByteArrayOutput rows = new ByteArrayOutput(0);
    UpsertCodec<Long> codec = new UpsertCodec<>(SCHEMA);

    RowChunkEncoder.readRows(chunk, rows);

    ColumnValues row = codec.decodeRow(rows.getArray(), 0, codec.createDecodedRow());
    assertThat(row.numbers[0]).isEqualTo(7);
    assertThat(row.strings[1]).isEqualTo("row7");
  }

  @Test
  void refusesRowThatTheSinkCannotStore() {
    ChunkEncoder<Long> checker =
        new RowChunkEncoder<>(
            new UpsertCodec<>(
                new OutputSchema<>(
                    "rows",
                    new RowFormat<Long>()
                        .withLong(
                            "id",
                            _ -> {
                              throw new JobHaltedException("unstorable");
                            }),
                    List.of(),
                    false)),
            null);

    assertThatThrownBy(
            () -> new RowChunkEncoder<>(new UpsertCodec<>(SCHEMA), checker).appendRow(7L))
        .hasMessage("unstorable");
  }
}
