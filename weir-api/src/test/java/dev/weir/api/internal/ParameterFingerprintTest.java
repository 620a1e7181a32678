package dev.weir.api.internal;

import static dev.weir.api.internal.ParameterFingerprint.computeFingerprint;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

final class ParameterFingerprintTest {
  record Regions(Set<String> names) {
    @Override
    public Set<String> names() {
      return new TreeSet<>(names);
    }
  }

  @Test
  void omitsHiddenComponentWhoseValueIsPartOfAnotherWord() {
    record Login(String password) {
      @Override
      public String toString() {
        return "Login[password=***]";
      }
    }
    assertThat(ParameterFingerprint.computeFingerprint(new Login("pass")))
        .isEqualTo(ParameterFingerprint.computeFingerprint(new Login("other")));
  }

  @Test
  void ignoresOrderOfSetThatAccessorCopies() {
    assertThat(computeFingerprint(new Regions(new LinkedHashSet<>(List.of("eu", "us")))))
        .isEqualTo(computeFingerprint(new Regions(new LinkedHashSet<>(List.of("us", "eu")))))
        .isNotEqualTo(computeFingerprint(new Regions(Set.of("ue", "us"))));
  }
}
