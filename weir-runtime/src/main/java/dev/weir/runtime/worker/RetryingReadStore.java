package dev.weir.runtime.worker;

import dev.weir.runtime.concurrent.Retrier;
import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;

/**
 * The snapshot store as a task's state sees it: a read waits through an outage until the attempt
 * ends. A failed read would restart the job, and repeated ones would halt it.
 */
record RetryingReadStore(ObjectStore store, Retrier retrier, RestoreMeter meter)
    implements ObjectStore {
  @Override
  public byte[] getObject(String name) throws IOException {
    return readBytes(() -> store.getObject(name));
  }

  @Override
  public byte[] getRange(String name, long offset, int length) throws IOException {
    return readBytes(() -> store.getRange(name, offset, length));
  }

  @Override
  public void putObject(String name, byte[] bytes, int offset, int length) throws IOException {
    store.putObject(name, bytes, offset, length);
  }

  @Override
  public String uploadObject(Supplier<String> names, byte[] bytes, int length) throws IOException {
    return store.uploadObject(names, bytes, length);
  }

  @Override
  public List<ObjectInfo> listObjects(String prefix) throws IOException {
    return store.listObjects(prefix);
  }

  @Override
  public void deleteObjects(Collection<String> names) throws IOException {
    store.deleteObjects(names);
  }

  /** A missing or damaged object is an answer. The caller may hold a table that was collected. */
  private byte[] readBytes(Retrier.IoCall<byte[]> read) throws IOException {
    Retrier.IoCall<byte[]> answer;
    try {
      answer =
          retrier.callUntilSuccess(
              "read state",
              () -> {
                try {
                  byte[] bytes = meter.measureRead(read);
                  return () -> bytes;
                } catch (ObjectNotFoundException | CorruptObjectException exception) {
                  return () -> {
                    throw exception;
                  };
                }
              });
    } catch (CancellationException exception) {
      throw new InterruptedIOException(exception.getMessage());
    }
    return answer.call();
  }
}
