package dev.weir.runtime.worker;

import dev.weir.runtime.protocol.ReadPlan;
import dev.weir.runtime.read.ReadCode;
import java.io.IOException;

/** Gives reads the classes that the job's tasks use, until the reads release them. */
record ReadCodeLoader(JobCatalog catalog) implements ReadCode.Loader {
  @Override
  public ReadCode loadCode(ReadPlan plan) throws IOException {
    JobCatalog.Lease lease = new JobCatalog.Lease();
    try {
      JobCatalog.LoadedJob job =
          catalog
              .withLease(lease)
              .loadJob(plan.jobId(), plan.definitionObject(), plan.parameterNames());
      return new ReadCode(plan, job.plan().getGraph(), job.classLoader(), lease::close);
    } catch (IOException | RuntimeException | Error failure) {
      lease.close();
      throw failure;
    }
  }
}
