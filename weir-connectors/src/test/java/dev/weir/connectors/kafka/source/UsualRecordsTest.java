package dev.weir.connectors.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.source.RecordConsumer;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.statistics.Statistics;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.DefaultRecord;

class UsualRecordsTest {
  private static final int RECORD_COUNT = 20;

  /** Records that Kafka's own writer encodes, around each limit of the usual form. */
  @Property(tries = 3_000, seed = "1")
  void locatesTheValuesOrDeclines(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    int firstDelta = random.nextInt(1 << random.nextInt(15));
    int maxTimestampDelta = 1 << random.nextInt(15);
    int maxValueLength = 1 << random.nextInt(7);
    boolean hasGap = random.nextInt(8) == 0;
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    List<String> values = new ArrayList<>();
    for (int index = 0; index < RECORD_COUNT; index++) {
      String value = index + "v".repeat(random.nextInt(maxValueLength));
      values.add(value);
      DefaultRecord.writeTo(
          new DataOutputStream(bytes),
          firstDelta + index + (hasGap && index > 5 ? 1 : 0),
          random.nextInt(-maxTimestampDelta, maxTimestampDelta),
          random.nextBoolean() ? null : ByteBuffer.allocate(random.nextInt(12)),
          StandardCharsets.UTF_8.encode(value),
          new Header[0]);
    }
    byte[] padded = Arrays.copyOf(bytes.toByteArray(), bytes.size() + 128);
    List<String> located = new ArrayList<>();
    RecordGroup<String> group =
        RecordGroup.forDecoder(
            (array, offset, length) -> new String(array, offset, length, StandardCharsets.UTF_8));

    int endIndex =
        UsualRecords.locateRecords(padded, 0, bytes.size(), RECORD_COUNT, 100, firstDelta, group);

    Statistics.collect(endIndex >= 0);
    Statistics.coverage(coverage -> coverage.check(true).percentage(share -> share > 40));
    if (endIndex < 0) return;
    group.emitRecords(
        padded,
        RECORD_COUNT,
        new RecordConsumer<>() {
          @Override
          public boolean acceptRecord(long offset, String value) {
            assertThat(offset).isEqualTo(100 + located.size());
            return located.add(value);
          }

          @Override
          public boolean acceptInvalidRecord(long offset, String detail) {
            return false;
          }
        });
    assertThat(hasGap).isFalse();
    assertThat(endIndex).isEqualTo(bytes.size());
    assertThat(located).isEqualTo(values);
  }
}
