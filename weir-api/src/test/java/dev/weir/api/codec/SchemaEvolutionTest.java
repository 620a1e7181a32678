package dev.weir.api.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import dev.weir.api.graph.Partitioning;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Checks which types may be keys, and what a saved schema may become. */
class SchemaEvolutionTest {
  private enum Plan {
    FLAT,
    PEAK
  }

  private enum NewPlan {
    DYNAMIC,
    PEAK,
    FREE,
    FLAT
  }

  private enum ReducedPlan {
    FLAT,
    FREE
  }

  private record Account(Plan plan, Map<Plan, List<Plan>> history) {}

  private record NewAccount(NewPlan plan, Map<NewPlan, List<NewPlan>> history, NewPlan next) {}

  @Test
  void keepsStoredIndexesWhenConstantsAreInsertedOrMoved() {
    Codec<Account> saved = Codecs.forRecord(Account.class);
    Codec<NewAccount> declared = Codecs.forRecord(NewAccount.class);
    Codec<NewAccount> adapted = declared.adaptToSchema(saved.getSchema());
    byte[] bytes =
        encodeValue(saved, new Account(Plan.FLAT, Map.of(Plan.PEAK, List.of(Plan.FLAT))));
    NewAccount added =
        new NewAccount(
            NewPlan.FREE, Map.of(NewPlan.DYNAMIC, List.of(NewPlan.values())), NewPlan.FLAT);

    assertThat(declared.canReadSchema(saved.getSchema())).isFalse();
    assertThat(adapted.canReadSchema(saved.getSchema())).isTrue();
    assertThat(adapted.readValue(new ByteArrayInput(bytes)))
        .isEqualTo(new NewAccount(NewPlan.FLAT, Map.of(NewPlan.PEAK, List.of(NewPlan.FLAT)), null));
    Codec<NewAccount> restarted = declared.adaptToSchema(adapted.getSchema());
    assertThat(restarted.readValue(new ByteArrayInput(encodeValue(adapted, added))))
        .isEqualTo(added);
  }

  @Test
  void refusesRemovedConstant() {
    String savedSchema = Codecs.forClass(Plan.class).getSchema();
    assertThat(
            Codecs.forClass(ReducedPlan.class)
                .adaptToSchema(savedSchema)
                .canReadSchema(savedSchema))
        .isFalse();
  }

  @Test
  void letsKeyGainConstantsButNoComponent() {
    record Key(Plan plan) {}
    record NewKey(NewPlan plan) {}
    record WideKey(NewPlan plan, long id) {}
    Codec<Key> saved = Codecs.forRecord(Key.class);
    Codec<NewKey> adapted = Codecs.forRecord(NewKey.class).adaptToSchema(saved.getSchema());

    assertThat(adapted.canReadKeySchema(saved.getSchema())).isTrue();
    assertThat(encodeValue(adapted, new NewKey(NewPlan.FLAT)))
        .isEqualTo(encodeValue(saved, new Key(Plan.FLAT)));
    assertThat(
            Codecs.forRecord(WideKey.class)
                .adaptToSchema(saved.getSchema())
                .canReadKeySchema(saved.getSchema()))
        .isFalse();
  }

  @Test
  void refusesDecimalsAndMapsAsKeys() {
    record Price(List<BigDecimal> amounts) {}
    for (Class<?> type : List.of(BigDecimal.class, Price.class, Account.class)) {
      assertThatThrownBy(() -> new Partitioning<>(_ -> null, Codecs.forClass(type), Codecs.LONG))
          .isInstanceOf(ConfigurationException.class)
          .hasMessageContaining("cannot be a key");
    }
    record Row(BigDecimal amount, List<Long> ids) {}
    RowFormat<Row> format = RowFormat.forRecord(Row.class);
    for (String column : List.of("amount", "ids")) {
      assertThatThrownBy(
              () -> new OutputSchema<>("rows", format, format.findColumns(List.of(column)), true))
          .isInstanceOf(ConfigurationException.class)
          .hasMessageContainingAll("column " + column, "cannot be a key");
    }
  }

  @Test
  void storesDecimalsDatesUuidsAndMapsInTheirFirstEncoding() {
    record Entry(BigDecimal amount, LocalDate day, UUID id, Map<String, Boolean> flags) {}
    Codec<Entry> codec = Codecs.forRecord(Entry.class);
    Entry entry =
        new Entry(
            new BigDecimal("-2.50"), LocalDate.ofEpochDay(-2), new UUID(1, 2), Map.of("a", true));

    assertThat(codec.getSchema())
        .isEqualTo("record(amount:decimal?,day:date?,id:uuid?,flags:map<string?;boolean?>?)");
    assertThat(HexFormat.of().formatHex(encodeValue(codec, entry)))
        .isEqualTo(
            "04" + "010402ff06" + "0103" + "0101000000000000000200000000000000" + "01010101610101");
  }

  private static <T> byte[] encodeValue(Codec<T> codec, T value) {
    ByteArrayOutput output = new ByteArrayOutput(0);
    codec.writeValue(value, output);
    return output.toByteArray();
  }
}
