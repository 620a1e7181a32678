package dev.weir.connectors.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

final class MemoryBudgetTest {
  private static final int LIMIT_BYTES = 100;

  @Property(tries = 200, seed = "1")
  void staysWithinTheLimitAndGrantsInOrder(@ForAll long seed) {
    Random random = new Random(seed);
    MemoryBudget budget = new MemoryBudget(LIMIT_BYTES);
    List<MemoryBudget.Lease> leases = new ArrayList<>();
    List<Integer> waitingIndexes = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      int leaseIndex = index;
      leases.add(
          budget
          .new Lease(
              () -> assertThat(waitingIndexes.removeFirst()).isEqualTo(leaseIndex), () -> {}));
    }
    for (int step = 0; step < 200; step++) {
      int index = random.nextInt(leases.size());
      MemoryBudget.Lease lease = leases.get(index);
      int sizeBytes = random.nextInt(1, 120);
      if (random.nextInt(3) == 0) {
        waitingIndexes.removeIf(waitingIndex -> waitingIndex == index);
        lease.release();
      } else if (lease.getSizeBytes() > 0) {
        var _ = lease.tryGrow(sizeBytes);
      } else if (!lease.requestGrant(sizeBytes) && !waitingIndexes.contains(index)) {
        waitingIndexes.add(index);
      }
      long totalBytes = leases.stream().mapToLong(MemoryBudget.Lease::getSizeBytes).sum();
      assertThat(totalBytes).isBetween(waitingIndexes.isEmpty() ? 0L : 1L, (long) LIMIT_BYTES);
    }
  }

  @Example
  void evictsOnlyIdleLeases() throws InterruptedException {
    MemoryBudget budget = new MemoryBudget(LIMIT_BYTES);
    List<MemoryBudget.Lease> holders = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      int leaseIndex = index;
      holders.add(budget.new Lease(() -> {}, () -> holders.get(leaseIndex).release()));
      assertThat(holders.getLast().tryGrow(50)).isTrue();
    }
    holders.getFirst().recordUse(Long.MAX_VALUE);
    MemoryBudget.Lease waiter = budget.new Lease(() -> {}, () -> {});
    ReaderDriver.waitUntil("the lease is granted", () -> waiter.requestGrant(50));
    assertThat(holders).map(MemoryBudget.Lease::getSizeBytes).containsExactly(50L, 0L);
  }
}
