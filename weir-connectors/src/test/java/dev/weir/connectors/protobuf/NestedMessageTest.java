package dev.weir.connectors.protobuf;

import static dev.weir.api.source.ProtobufSchema.Type.DOUBLE;
import static dev.weir.api.source.ProtobufSchema.Type.SINT64;
import static dev.weir.api.source.ProtobufSchema.Type.STRING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.CodedOutputStream;
import dev.weir.api.ConfigurationException;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.source.ProtobufSchema;
import dev.weir.connectors.Invoice;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Reads nested messages, repeated fields and maps that protobuf-java has written. */
class NestedMessageTest {
  private static final ProtobufSchema LINE =
      new ProtobufSchema()
          .withField(STRING, "text", 1)
          .withField(STRING, "amount", 2)
          .withOptionalField(STRING, "day", 3)
          .withRepeatedField(DOUBLE, "rates", 4);
  private static final ProtobufSchema INVOICE =
      new ProtobufSchema()
          .withField(STRING, "id", 1)
          .withField(STRING, "due_date", 2)
          .withField(STRING, "total", 3)
          .withField(LINE, "first_line", 4)
          .withRepeatedField(LINE, "lines", 5)
          .withRepeatedField(SINT64, "counts", 6)
          .withMapField(STRING, STRING, "taxes", 7)
          .withMapField(STRING, LINE, "lines_by_name", 8);

  private interface Content {
    void writeContent(CodedOutputStream output) throws IOException;
  }

  private final Random random = new Random(3);

  @Test
  void readsEachEncodingAndSurvivesCorruptData() throws Exception {
    var decoder = new ProtobufRecordDecoder<>(InputFormat.forRecord(Invoice.class), INVOICE);
    int rejectedCount = 0;
    for (Invoice invoice : Invoice.generateInvoices(/* seed= */ 3, 1000)) {
      byte[] bytes = encodeMessage(output -> writeInvoice(invoice, output));
      assertThat(decoder.decodeRecord(bytes, 0, bytes.length)).isEqualTo(invoice);
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      try {
        var _ = decoder.decodeRecord(bytes, 0, bytes.length);
      } catch (InvalidRecordException _) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isGreaterThan(100);
  }

  @Test
  void treatsEmptyRepeatedFieldAsAbsentAndRefusesToReadItAsOneValue() throws Exception {
    record Counts(@Nullable List<Long> counts) {}
    record Count(long counts) {}

    assertThat(decodeHex(Counts.class, "").counts()).isNull();
    assertThat(decodeHex(Counts.class, "3000").counts()).containsExactly(0L);
    assertThat(decodeHex(Counts.class, "32020201").counts()).containsExactly(1L, -1L);
    assertThatThrownBy(() -> decodeHex(Count.class, "3002"))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("repeated SINT64");
  }

  /** The entries are a=x, which is no decimal, b=2, the empty key with 3, and a=1. */
  @Test
  void readsLastEntryOfRepeatedMapKey() throws Exception {
    record Taxes(Map<String, BigDecimal> taxes) {}

    assertThat(
            decodeHex(
                    Taxes.class,
                    "3a060a0161120178" + "3a060a0162120132" + "3a03120133" + "3a060a0161120131")
                .taxes())
        .isEqualTo(Map.of("a", BigDecimal.ONE, "b", BigDecimal.TWO, "", BigDecimal.valueOf(3)));
  }

  private static <T extends Record> T decodeHex(Class<T> type, String hex)
      throws InvalidRecordException {
    byte[] bytes = HexFormat.of().parseHex(hex + "00".repeat(64));
    return new ProtobufRecordDecoder<>(InputFormat.forRecord(type), INVOICE)
        .decodeRecord(bytes, 0, hex.length() / 2);
  }

  private void writeInvoice(Invoice invoice, CodedOutputStream output) throws IOException {
    // A message may come in parts, which a reader merges.
    output.writeByteArray(4, encodeMessage(line -> line.writeString(2, "replaced")));
    output.writeString(1, invoice.id().toString());
    output.writeString(2, invoice.dueDate().toString());
    output.writeString(3, invoice.total().toString());
    output.writeByteArray(4, encodeLine(invoice.firstLine()));
    for (Invoice.Line line : invoice.lines()) output.writeByteArray(5, encodeLine(line));
    for (long count : invoice.counts()) {
      if (random.nextBoolean()) output.writeSInt64(6, count);
      else output.writeByteArray(6, encodeMessage(packed -> packed.writeSInt64NoTag(count)));
    }
    for (var tax : invoice.taxes().entrySet())
      writeEntry(7, tax.getKey(), entry -> entry.writeString(2, tax.getValue().toString()), output);
    for (var line : invoice.linesByName().entrySet())
      writeEntry(
          8, line.getKey(), entry -> entry.writeByteArray(2, encodeLine(line.getValue())), output);
  }

  private static void writeEntry(int number, String key, Content value, CodedOutputStream output)
      throws IOException {
    output.writeByteArray(
        number,
        encodeMessage(
            entry -> {
              value.writeContent(entry);
              if (!key.isEmpty()) entry.writeString(1, key);
            }));
  }

  private static byte[] encodeLine(Invoice.Line line) throws IOException {
    return encodeMessage(
        output -> {
          if (!line.text().isEmpty()) output.writeString(1, line.text());
          output.writeString(2, line.amount().toString());
          if (line.day() != null) output.writeString(3, line.day().toString());
          output.writeByteArray(
              4,
              encodeMessage(
                  packed -> {
                    for (double rate : line.rates()) packed.writeDoubleNoTag(rate);
                  }));
        });
  }

  private static byte[] encodeMessage(Content content) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    content.writeContent(output);
    output.flush();
    return bytes.toByteArray();
  }
}
