package dev.weir.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.network.TransportSettings.Encryption;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeOptionsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ' ',
      value = {
        "127.0.0.1:2181 AUTOMATIC false",
        "localhost,[::1]:2181/root AUTOMATIC false",
        "localhost:2181,meta-2:2181 AUTOMATIC true",
        "127.0.0.1.example:2181/localhost AUTOMATIC true",
        "localhost:2181 ALWAYS true",
        "meta-1:2181 NEVER false"
      })
  void encryptsZookeeperOffLoopback(String address, Encryption encryption, boolean expected) {
    assertThat(NodeOptions.usesZookeeperTls(address, encryption)).isEqualTo(expected);
  }
}
