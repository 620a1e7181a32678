package dev.weir.cli.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.cli.console.CommandException;
import dev.weir.cli.console.ExitCode;
import dev.weir.cli.job.JobJar;
import dev.weir.runtime.concurrent.OutageException;
import dev.weir.runtime.security.ClusterCredentials;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StoreOutageTest {
  @Test
  void reportsOutageDuringUploadAsUnavailable(@TempDir Path directory) throws IOException {
    ClusterCredentials credentials =
        ClusterCredentials.createCredentials(directory.resolve("credentials"));
    ObjectStore objects =
        (ObjectStore)
            Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, _, _) -> {
                  throw new OutageException(new IOException("The snapshot store is down"));
                });
    try (StubCoordinator leader = new StubCoordinator(credentials, objects);
        ApiClient client =
            new ApiClient(
                () -> List.of(leader.getUrl()),
                credentials.getDirectory(),
                Duration.ofMinutes(1))) {
      leader.setLeader(1, false);

      assertThatThrownBy(() -> client.uploadJar(new JobJar(new byte[] {1})))
          .hasMessage("The snapshot store is down")
          .isInstanceOfSatisfying(
              CommandException.class,
              failure -> assertThat(failure.getExitCode()).isEqualTo(ExitCode.UNAVAILABLE));
    }
  }
}
