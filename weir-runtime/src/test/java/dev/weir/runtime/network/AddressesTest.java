package dev.weir.runtime.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AddressesTest {
  @ParameterizedTest
  @CsvSource({"::1, ::1, 7000", "[::1], ::1, 7000", "[::1]:80, ::1, 80", "::1:80, ::1:80, 7000"})
  void parsesIpv6Address(String text, String host, int port) throws IOException {
    assertThat(Addresses.parseAddress(text, 7000)).isEqualTo(new InetSocketAddress(host, port));
  }
}
