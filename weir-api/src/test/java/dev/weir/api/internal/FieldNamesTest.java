package dev.weir.api.internal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import java.util.List;
import org.junit.jupiter.api.Test;

class FieldNamesTest {
  private final FieldNames names = new FieldNames(List.of("meter_id", "e", "E"));

  @Test
  void ignoresCaseSpacesAndUnderscores() {
    assertThat(List.of("meterId", " Meter Id\t", "METER_ID", "_meter\u00a0id"))
        .allSatisfy(name -> assertThat(names.findIndex(name)).isZero());
    assertThat(names.findIndex("meter-id")).isEqualTo(FieldNames.UNKNOWN);
  }

  @Test
  void matchesExactNamesOfFieldsThatDifferOnlyInCase() {
    assertThat(names.matchNames(List.of("E", "x", "X", "e", "e_"), "the header"))
        .containsExactly(2, -1, -1, 1, -1);
  }

  @Test
  void refusesTwoNamesOfOneField() {
    assertThatThrownBy(() -> names.matchNames(List.of("meter_id", "MeterId"), "the header"))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("the header repeats the field meter_id, as 'meter_id' and 'MeterId'");
  }
}
