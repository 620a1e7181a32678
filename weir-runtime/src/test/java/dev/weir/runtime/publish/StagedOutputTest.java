package dev.weir.runtime.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.Shard;
import dev.weir.runtime.checkpoint.StagedPart;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.platform.ThreadScheduler;
import dev.weir.runtime.protocol.AttemptId;
import dev.weir.runtime.spill.BufferBudget;
import dev.weir.runtime.storage.DirectoryObjectStore;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StagedOutputTest {
  @Test
  void mergesPartsAfterOneDamagedResponse(@TempDir Path directory) throws IOException {
    try (ThreadScheduler scheduler = new ThreadScheduler(1);
        DirectoryObjectStore objects = new DirectoryObjectStore(directory)) {
      AtomicInteger readCount = new AtomicInteger();
      ObjectStore damagingStore =
          (ObjectStore)
              Proxy.newProxyInstance(
                  ObjectStore.class.getClassLoader(),
                  new Class<?>[] {ObjectStore.class},
                  (_, method, arguments) -> {
                    Object result = method.invoke(objects, arguments);
                    if (result instanceof byte[] bytes && readCount.getAndIncrement() == 0)
                      bytes[0]++;
                    return result;
                  });
      StagedOutput output =
          new StagedOutput(
              damagingStore, new Retrier(scheduler), new BufferBudget(1000), (_, _, _) -> {});
      Chunk chunk = new Chunk(new Shard("rows", 0), new byte[] {8, 9}, 1);
      List<StagedPart> parts =
          output.storeChunks(
              () -> ObjectNames.createName(1, 1, "spilled"), new ArrayList<>(List.of(chunk)));

      List<StagedPart> merged =
          output.mergeParts(() -> ObjectNames.createName(1, 1, "merged"), parts);

      assertThat(readCount).hasValue(2);
      assertThat(openChunks(output, merged, scheduler).readChunk()).containsExactly(8, 9);
    }
  }

  @Test
  void readsFromStoreAfterLimitFallsBelowRetainedBytes(@TempDir Path directory) throws IOException {
    try (ThreadScheduler scheduler = new ThreadScheduler(1);
        DirectoryObjectStore objects = new DirectoryObjectStore(directory)) {
      BufferBudget budget = new BufferBudget(1000);
      StagedOutput output =
          new StagedOutput(objects, new Retrier(scheduler), budget, (_, _, _) -> {});
      byte[] rows = {1, 2, 3, 4};
      output.addHeldBytes(rows.length);
      String name = ObjectNames.createName(1, 1, "rows");
      List<StagedPart> parts =
          output.uploadObject(
              name,
              bytes -> objects.uploadObject(() -> name, bytes),
              new ArrayList<>(List.of(new Chunk(new Shard("rows", 0), rows, 1))));
      StagedPart part = parts.getFirst();
      // A corrupt object shows which copy is read.
      Files.write(directory.resolve(part.object()), new byte[part.length()]);

      budget.setLimitBytes(part.length());
      output.releaseCopiesAboveLimit();
      assertThat(openChunks(output, parts, scheduler).readChunk()).isEqualTo(rows);
      budget.setLimitBytes(part.length() - 1);
      output.releaseCopiesAboveLimit();
      assertThatThrownBy(openChunks(output, parts, scheduler)::readChunk)
          .hasMessageContaining("checksum");
    }
  }

  @Test
  void usesReceivedCopyOfRetriedUploadOnlyIfItIsIntact(@TempDir Path directory) throws IOException {
    try (ThreadScheduler scheduler = new ThreadScheduler(1);
        DirectoryObjectStore objects = new DirectoryObjectStore(directory)) {
      ByteBuffer frame = ByteBuffer.allocate(200);
      StagedOutput sender =
          new StagedOutput(
              objects,
              new Retrier(scheduler),
              new BufferBudget(1000),
              (name, bytes, parts) ->
                  OutputCopy.encodeMessage(
                          new AttemptId("job", 1), name, bytes, parts.subList(1, 2))
                      .forEach(frame::put));
      String firstName = ObjectNames.createName(1, 1, "rows");
      byte[] rows = {5, 6, 7};
      List<StagedPart> parts =
          sender.uploadObject(
              firstName,
              // A corrupt object shows which copy is read.
              bytes -> objects.uploadObject(() -> firstName + "-try2", new byte[bytes.length]),
              new ArrayList<>(
                  List.of(
                      new Chunk(new Shard("rows", 0), new byte[] {1, 2}, 1),
                      new Chunk(new Shard("rows", 1), rows, 1))));
      StagedOutput receiver =
          new StagedOutput(
              objects, new Retrier(scheduler), new BufferBudget(1000), (_, _, _) -> {});
      receiver.addCopy(OutputCopy.decodeMessage(frame.array(), 0).copy());

      assertThat(openChunks(receiver, parts.subList(1, 2), scheduler).readChunk()).isEqualTo(rows);
      assertThatThrownBy(openChunks(receiver, parts.subList(0, 1), scheduler)::readChunk)
          .hasMessageContaining("checksum");
      frame.put(frame.position() - 1, (byte) 0);
      assertThatThrownBy(openChunks(receiver, parts.subList(1, 2), scheduler)::readChunk)
          .hasMessageContaining("checksum");
    }
  }

  @Test
  void countsTheIndexOfACopyWithManySmallParts(@TempDir Path directory) throws IOException {
    try (ThreadScheduler scheduler = new ThreadScheduler(1);
        DirectoryObjectStore objects = new DirectoryObjectStore(directory)) {
      StagedOutput output =
          new StagedOutput(
              objects, new Retrier(scheduler), new BufferBudget(50_000), (_, _, _) -> {});
      Map<Integer, Integer> indexesByOffset =
          IntStream.range(0, 500)
              .boxed()
              .collect(Collectors.toMap(index -> 10 * index, index -> 10 * index));
      List<StagedPart> parts = new ArrayList<>();

      for (int checkpoint = 1; checkpoint <= 2; checkpoint++) {
        String name = ObjectNames.createName(checkpoint, 1, "rows");
        output.addCopy(new OutputCopy(name, new byte[5000], indexesByOffset));
        parts.add(new StagedPart(new Shard("rows", 0), name, 0, 10, 0, 1));
      }

      assertThat(parts).map(output::hasCopy).containsExactly(false, true);
    }
  }

  private static ChunkIterator openChunks(
      StagedOutput output, List<StagedPart> parts, ThreadScheduler scheduler) {
    return output.openReader(parts, 1, scheduler).openChunks(parts);
  }
}
