package dev.weir.testkit.simulation;

import dev.weir.state.storage.ObjectCopy;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A remote snapshot store. Besides the faults of every service, it reports false 404s and rejects
 * writes at once.
 */
record SimulatedObjectStore(RemoteService service, MemoryObjectStore content)
    implements ObjectStore {
  private static final Pattern SPILL_KIND = Pattern.compile("spilled-[a-z]+");

  @Override
  public void putObject(String name, byte[] bytes, int offset, int length) throws IOException {
    SPILL_KIND.matcher(name).results().forEach(kind -> service.countEvent(kind.group(), name));
    service.checkWritable();
    service.transferBytes(length);
    byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
    callServer(
        "put",
        name,
        () -> {
          if (service.drawFault("rejected put")) throw new IOException("Simulated overload");
          content.checkQuota(length);
          content.putObject(name, copy);
          return true;
        });
  }

  @Override
  public byte[] getObject(String name) throws IOException {
    return readBytes(name, () -> content.getObject(name));
  }

  @Override
  public byte[] getRange(String name, long offset, int length) throws IOException {
    service.delayRead();
    return readBytes(name, () -> content.getRange(name, offset, length));
  }

  @Override
  public List<String> copyObjects(List<ObjectCopy> copies) throws IOException {
    for (ObjectCopy _ : copies) service.delayRead();
    return ObjectStore.super.copyObjects(copies);
  }

  private byte[] readBytes(String name, RemoteService.Effect<byte[]> read) throws IOException {
    byte[] bytes =
        callServer(
            "get",
            name,
            () -> {
              if (service.drawFault("false 404")) throw new ObjectNotFoundException(name);
              return read.applyEffect();
            });
    service.checkReadable();
    service.transferBytes(bytes.length);
    return bytes;
  }

  @Override
  public List<ObjectInfo> listObjects(String prefix) throws IOException {
    return callServer("list", prefix, () -> content.listObjects(prefix));
  }

  @Override
  public void deleteObjects(Collection<String> names) throws IOException {
    List<String> copy = List.copyOf(names);
    content.recordDeletionRequest(copy);
    callServer(
        "delete",
        copy,
        () -> {
          if (content.refusesDeletions()) throw new IOException("Simulated refusal of a deletion");
          content.deleteObjects(copy);
          return true;
        });
  }

  private <T> T callServer(String method, Object subject, RemoteService.Effect<T> effect)
      throws IOException {
    content.countRequest(method);
    return service.callServer(method, subject, effect);
  }
}
