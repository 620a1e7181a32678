package dev.weir.cli.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.control.ClusterStatus;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class SharedStatusTest {
  @Test
  void buildsOneLaterStatusForAllRequestsOfAPause() throws Exception {
    AtomicLong buildCount = new AtomicLong();
    BlockingQueue<Runnable> pauses = new LinkedBlockingQueue<>();
    SharedStatus shared =
        new SharedStatus(
            () ->
                CompletableFuture.completedFuture(
                    new ClusterStatus(
                        true,
                        false,
                        buildCount.incrementAndGet(),
                        0,
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of(),
                        Map.of(),
                        Map.of())),
            pauses::add);
    assertThat(shared.readStatus().get().term()).isEqualTo(1);

    List<CompletableFuture<ClusterStatus>> requests =
        Stream.generate(shared::readStatus).limit(900).toList();
    assertThat(requests).noneMatch(CompletableFuture::isDone);
    pauses.take().run();

    assertThat(requests).allMatch(request -> request.join().term() == 2);
    pauses.take().run();
    assertThat(buildCount).hasValue(2);
    assertThat(shared.readStatus().get().term()).isEqualTo(3);
  }
}
