package dev.weir.runtime.coordinator.status;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.control.ClusterStatus.LostProcess;
import dev.weir.runtime.control.JobStatus.HaltStatus;
import dev.weir.runtime.control.JobStatus.RecoveryStatus;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A job runs without its history, so the archived jobs cannot show that it is read. */
class HistoryFormatTest {
  @Test
  void readsJobHistoryVersion1() throws IOException {
    String stored =
"""
weir-job-history 1 f585bed2
{"term":2,"history":{"checkpoints":[{"checkpoint":7,"triggerEpochMillis":1,"startDelayMillis":2,"alignmentMillis":3,"pauseMillis":4,"uploadMillis":5,"saveMillis":6,"triggerToSaveMillis":20,"publishMillis":8,"slowestChannel":"","stateByteCount":9,"uploadedByteCount":10,"changedByteCount":11,"rowCount":12,"storeRequestCounts":{"put":1}}],
"recoveries":[{"epochMillis":1,"cause":"lost","isPlanned":false,"durationMillis":5}],"halts":[{"epochMillis":9,"cause":"invalid"}]},
"lag":{"skewsByFirstCheckpoint":{"0":-4},"clockOffsets":{"instance":3},"timelines":{"input/0":[{"millis":1,"offset":2}]}}}
""";
    JobMonitor.Document document = JobMonitor.FORMAT.decodeDocument("key", stored.getBytes(UTF_8));
    assertThat(document.history().checkpoints().getFirst().stateByteCount()).isEqualTo(9);
    assertThat(document.history().recoveries())
        .containsExactly(new RecoveryStatus(1, "lost", false, 5));
    assertThat(document.history().halts()).containsExactly(new HaltStatus(9, "invalid"));
    assertThat(document.lag().skewsByFirstCheckpoint()).containsEntry(0L, -4L);
    assertThat(document.lag().timelines().get("input/0"))
        .containsExactly(new OffsetTimeline.Point(1, 2));
  }

  @Test
  void readsJobHistoryVersion2() throws IOException {
    String stored =
"""
weir-job-history 2 78b35a78
{"term":2,"jobId":"a","history":{"checkpoints":[],"recoveries":[],"halts":[{"epochMillis":9,"cause":"invalid"}]},
"lag":{"skewsByFirstCheckpoint":{},"clockOffsets":{},"timelines":{}}}
""";
    JobMonitor.Document document = JobMonitor.FORMAT.decodeDocument("key", stored.getBytes(UTF_8));
    assertThat(document.history().halts()).containsExactly(new HaltStatus(9, "invalid"));
    assertThat(document.history().stops()).isEmpty();
  }

  @Test
  void readsJobHistoryVersion3() throws IOException {
    String stored =
"""
weir-job-history 3 8091fd12
{"term":2,"jobId":"a","history":{"checkpoints":[],"recoveries":[],"halts":[{"epochMillis":9,"cause":"invalid"}],"stops":[{"epochMillis":10,"cause":"stopped"}]},
"lag":{"skewsByFirstCheckpoint":{},"clockOffsets":{},"timelines":{}}}
""";
    assertThat(JobMonitor.FORMAT.decodeDocument("key", stored.getBytes(UTF_8)).history().stops())
        .containsExactly(new HaltStatus(10, "stopped"));
  }

  @Test
  void readsJobHistoryVersion4() throws IOException {
    String stored =
"""
weir-job-history 4 9b8b5570
{"term":2,"jobId":"a","history":{"checkpoints":[],"recoveries":[],"halts":[],"stops":[]},
"lag":{"skewsByFirstCheckpoint":{},"clockOffsets":{},"timelines":{},"oldestMillisByCheckpoint":{"7":8}}}
""";
    assertThat(
            JobMonitor.FORMAT
                .decodeDocument("key", stored.getBytes(UTF_8))
                .lag()
                .oldestMillisByCheckpoint())
        .containsOnlyKeys(7L)
        .containsValue(8L);
  }

  @Test
  void readsProcessHistoryVersion1() throws IOException {
    String stored =
"""
weir-process-history 1 1c6ac260
{"term":2,"members":[{"role":"leader","name":"a","pid":1}],"losses":[{"epochMillis":3,"role":"worker","name":"b","pid":2}]}
""";
    assertThat(ProcessHistory.FORMAT.decodeDocument("key", stored.getBytes(UTF_8)).losses())
        .containsExactly(new LostProcess(3, "worker", "b", 2));
  }
}
