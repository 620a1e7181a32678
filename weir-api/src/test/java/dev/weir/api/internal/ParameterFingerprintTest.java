package dev.weir.api.internal;

import static dev.weir.api.internal.ParameterFingerprint.EXACT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class ParameterFingerprintTest {
  record Regions(Set<String> names) {
    @Override
    public Set<String> names() {
      return new TreeSet<>(names);
    }
  }

  record Rule(String region, Pattern pattern) {}

  @SuppressWarnings("UnusedVariable") // The fingerprint reads the fields that toString omits.
  private static final class Tariff {
    private final List<Integer> prices;
    private final Set<String> regions;
    final Pattern regionPattern;
    final List<String> regionList;
    final List<Rule> rules;

    Tariff(List<Integer> prices, String... regions) {
      this.prices = prices;
      regionPattern = Pattern.compile(String.join("|", regions));
      regionList = List.of(regions);
      rules =
          regionList.stream()
              .map(region -> new Rule(region, Pattern.compile("^" + region)))
              .toList();
      this.regions = new LinkedHashSet<>(List.of(regions));
    }

    @Override
    public String toString() {
      return "Tariff{peak=%d, offPeak=%d, regions=%s}"
          .formatted(prices.getFirst(), prices.getLast(), String.join("+", regions));
    }
  }

  @Test
  void detectsExchangedFieldsOfUnknownClassButIgnoresOrderOfItsSet() {
    assertThat(EXACT.computeFingerprint(new Tariff(List.of(30, 10), "eu", "us")))
        .isEqualTo(EXACT.computeFingerprint(new Tariff(List.of(30, 10), "us", "eu")))
        .isNotEqualTo(EXACT.computeFingerprint(new Tariff(List.of(10, 30), "eu", "us")));
    assertThat(EXACT.computeFingerprint(new Tariff(List.of(30, 10), "eu")))
        .isNotEqualTo(EXACT.computeFingerprint(new Tariff(List.of(10, 30), "eu")));
    assertThat(EXACT.computeFingerprint(Pattern.compile("a+b*")))
        .isNotEqualTo(EXACT.computeFingerprint(Pattern.compile("a*b+")));
  }

  @ParameterizedTest
  @EnumSource
  void omitsHiddenComponentWhoseValueIsPartOfAnotherWord(ParameterFingerprint fingerprint) {
    record Login(String password) {
      @Override
      public String toString() {
        return "Login[password=***]";
      }
    }
    assertThat(fingerprint.computeFingerprint(new Login("pass")))
        .isEqualTo(fingerprint.computeFingerprint(new Login("other")));
  }

  @ParameterizedTest
  @EnumSource
  void ignoresOrderOfSetThatAccessorCopies(ParameterFingerprint fingerprint) {
    assertThat(
            fingerprint.computeFingerprint(new Regions(new LinkedHashSet<>(List.of("eu", "us")))))
        .isEqualTo(
            fingerprint.computeFingerprint(new Regions(new LinkedHashSet<>(List.of("us", "eu")))))
        .isNotEqualTo(fingerprint.computeFingerprint(new Regions(Set.of("ue", "us"))));
  }
}
