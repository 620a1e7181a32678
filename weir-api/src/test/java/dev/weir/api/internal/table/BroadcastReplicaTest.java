package dev.weir.api.internal.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.TableChange;
import dev.weir.api.codec.Codecs;
import dev.weir.api.internal.HeapBudget;
import org.junit.jupiter.api.Test;

class BroadcastReplicaTest {
  record Key(long id, String region) {}

  @Test
  void readsEachVersionOfRowThatChangesBetweenEncodedAndDecoded() {
    BroadcastReplica<Key, String> replica =
        new BroadcastReplica<>(
            new TableSchema<>("rows", Codecs.forRecord(Key.class), Codecs.STRING));
    Key key = new Key(1, "north");
    String largeRow = "x".repeat((int) (HeapBudget.DECODED_BROADCAST_ROWS.getLimitBytes() / 64));
    String smallRow = largeRow.substring(0, largeRow.length() / 2);

    replica.applyChange(new TableChange<>(key, largeRow), null, 1);
    for (int count = 0; count < 3; count++)
      replica.applyChange(new TableChange<>(key, smallRow), null, 2);
    replica.applyChange(TableChange.createDeletion(key), null, 3);

    assertThat(replica.getRow(key, 2)).isEqualTo(largeRow).isNotSameAs(largeRow);
    assertThat(replica.getRows(2)).containsExactly(new TableChange<>(key, largeRow));
    assertThat(replica.getRow(key, 3)).isSameAs(smallRow);
    assertThat(replica.getRows(4)).isEmpty();
  }
}
