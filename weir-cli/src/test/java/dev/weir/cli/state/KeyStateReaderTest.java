package dev.weir.cli.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.runtime.read.StateJson;
import java.time.Instant;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class KeyStateReaderTest {
  private static final String TIME = "2027-01-04T10:00:00Z";

  enum Band {
    PEAK {
      @Override
      public String toString() {
        return "peak";
      }
    },
    NIGHT
  }

  record Hour(long meterId, Instant start) {
    Hour {
      if (meterId <= 0) throw new IllegalArgumentException("meterId is not positive");
    }
  }

  @Test
  void encodesKeysOfEveryDocumentedKind() {
    assertThat(parseKey(Instant.class, '"' + TIME + '"')).isEqualTo(Instant.parse(TIME));
    assertThat(parseKey(Band.class, "\"NIGHT\"")).isEqualTo(Band.NIGHT);
    assertThat(parseKey(Hour.class, "{\"meterId\": 7, \"start\": \"" + TIME + "\"}"))
        .isEqualTo(new Hour(7, Instant.parse(TIME)));
    assertThat(parseKey(String.class, "Zo\u00eb")).isEqualTo("Zo\u00eb");
    assertThat(parseKey(Long.class, "7")).isEqualTo(7);
  }

  @Test
  void printsMapWithNullKey() {
    assertThat(StateJson.convertValue(Collections.singletonMap(null, 1)))
        .hasToString("{\"null\":1}");
  }

  private static <K> K parseKey(Class<K> type, String text) {
    Codec<K> codec = Codecs.forClass(type);
    return codec.readValue(new ByteArrayInput(KeyStateReader.encodeKey(codec, text)));
  }
}
