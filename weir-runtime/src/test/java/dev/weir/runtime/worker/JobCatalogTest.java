package dev.weir.runtime.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobArguments;
import dev.weir.api.Pipeline;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobLoader;
import dev.weir.runtime.storage.DirectoryObjectStore;
import dev.weir.state.storage.ContentObjects;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JobCatalogTest {
  private final List<String> closedJobTypes = new ArrayList<>();
  private ObjectStore objects;
  private JobCatalog catalog;

  /** Builds no graph, because a scope must be closed after a failed load too. */
  private final class RecordingLoader implements JobLoader {
    private String jobType = "";

    @Override
    public Pipeline loadPipeline(JobDefinition definition, JobArguments arguments) {
      jobType = definition.jobType();
      throw new UnsupportedOperationException();
    }

    @Override
    public JobLoader createScope() {
      return new RecordingLoader();
    }

    @Override
    public void closeScope() {
      closedJobTypes.add(jobType);
    }
  }

  @BeforeEach
  void createCatalog(@TempDir Path directory) throws IOException {
    objects = new DirectoryObjectStore(directory);
    catalog = new JobCatalog(objects, new RecordingLoader());
  }

  @Test
  void closesEachScopeOnceAfterItsEvictionAndItsLastLease() throws IOException {
    JobCatalog.Lease lease = new JobCatalog.Lease();
    loadJob(catalog.withLease(lease), "leased");
    loadJob(catalog, "replaced");
    loadJob(catalog, "forgotten");
    assertThat(closedJobTypes).containsExactly("replaced");
    catalog.retainJobs(List.of());
    assertThat(closedJobTypes).containsExactly("replaced", "forgotten");
    lease.close();
    assertThat(closedJobTypes).containsExactly("replaced", "forgotten", "leased");

    loadJob(catalog.withLease(lease), "late");
    assertThat(closedJobTypes).hasSize(3);
    catalog.forgetJob("id");
    assertThat(closedJobTypes).containsExactly("replaced", "forgotten", "leased", "late");
  }

  private void loadJob(JobCatalog view, String jobType) throws IOException {
    byte[] definition =
        JobRecord.DEFINITION_FORMAT.encodeDocument(
            new JobDefinition(jobType, null, Map.of(), "/", Map.of()));
    String name = JobRecord.DEFINITION_PREFIX + ContentObjects.computeDigest(definition);
    ContentObjects.storeContent(
        objects, JobRecord.getPrefix("id") + name, definition, () -> "copy", _ -> true);
    assertThatThrownBy(() -> view.loadJob("id", name, null))
        .isInstanceOf(UnsupportedOperationException.class);
  }
}
