import java.util.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.common.TopicPartition;

/** Aborts the open transaction in partition 0 of out.orders, as kafka-transactions.sh abort does. */
public class AbortTransaction {
  public static void main(String[] arguments) throws Exception {
    TopicPartition partition = new TopicPartition("out.orders", 0);
    try (Admin admin = Admin.create(Map.<String, Object>of("bootstrap.servers", arguments[0]))) {
      ProducerState state = admin.describeProducers(List.of(partition)).partitionResult(partition).get().activeProducers().getFirst();
      admin.abortTransaction(new AbortTransactionSpec(partition, state.producerId(), (short) state.producerEpoch(), 0)).all().get();
    }
  }
}
