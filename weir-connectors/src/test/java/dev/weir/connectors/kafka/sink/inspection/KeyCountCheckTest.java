package dev.weir.connectors.kafka.sink.inspection;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.ChunkEncoder;
import dev.weir.connectors.Account;
import dev.weir.connectors.chunk.TypedRowWriter;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class KeyCountCheckTest {
  @Test
  void doesNotCountKeysOfTombstones() throws IOException {
    JobHaltedException halt = new JobHaltedException("too few keys");
    KeyCountCheck check = new KeyCountCheck(2, halt);
    countRow(check, Account.createUpsert(1, null));
    countRow(check, Account.createDelete(2));
    assertThatThrownBy(check::checkKeyCount).isSameAs(halt);
    countRow(check, Account.createUpsert(3, null));
    check.checkKeyCount();
  }

  private static void countRow(KeyCountCheck check, Account row) throws IOException {
    ChunkEncoder<Account> encoder = TypedRowWriter.createEncoder(Account.createStream("id"), 1);
    encoder.appendRow(row);
    var _ = check.countKeys(encoder::finishChunk, "rows").readChunk();
  }
}
