package dev.weir.iceberg;

import java.lang.reflect.Field;
import java.util.concurrent.Executors;

/**
 * The threads that upload the parts of large files. The library's own pool has a shutdown hook, so
 * it would reject the last publication after SIGTERM. The library has no setting for another pool.
 */
final class MultipartPool {
  private MultipartPool() {}

  /** Has no effect once the library has a pool. */
  static void replacePool() {
    try {
      Class<?> streamClass = Class.forName("org.apache.iceberg.aws.s3.S3OutputStream");
      Field field = streamClass.getDeclaredField("executorService");
      field.setAccessible(true);
      synchronized (MultipartPool.class) {
        if (field.get(null) != null) return;
        field.set(
            null,
            Executors.newFixedThreadPool(
                Runtime.getRuntime().availableProcessors(),
                Thread.ofPlatform().daemon().name("weir-iceberg-upload-", 0).factory()));
      }
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError("Iceberg's S3OutputStream has no field executorService", failure);
    }
  }
}
