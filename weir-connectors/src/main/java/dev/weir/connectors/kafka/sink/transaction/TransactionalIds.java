package dev.weir.connectors.kafka.sink.transaction;

import dev.weir.connectors.kafka.sink.client.KafkaErrors;
import dev.weir.connectors.kafka.sink.client.RetryingClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData.TransactionState;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeTransactionsRequest;
import org.apache.kafka.common.requests.DescribeTransactionsResponse;
import org.apache.kafka.common.requests.FindCoordinatorResponse;

/**
 * The transactional ids of one output: {@code weir-PREFIX}, and the fallbacks {@code
 * weir-PREFIX#N}.
 *
 * <p>An id is blocked if a power loss has truncated its log inside a transaction that later ones
 * followed. Partitions refuse that transaction's markers, so the coordinator never completes it and
 * grants no further epoch. Each {@code producers} argument was read before the call.
 */
final class TransactionalIds {
  /** A broker restart releases a blocked id once the partitions have expired its producer id. */
  private static final int ID_COUNT = 32;

  private final RetryingClient client;
  private final List<String> ids;

  TransactionalIds(RetryingClient client, String firstId) {
    this.client = client;
    ids =
        IntStream.range(0, ID_COUNT)
            .mapToObj(index -> index == 0 ? firstId : firstId + "#" + index)
            .toList();
  }

  static boolean isOngoing(TransactionState state) {
    return state.transactionState().equals("Ongoing");
  }

  /** Returns the state of the first id that is not blocked. */
  TransactionState chooseId(List<PartitionProducer> producers) throws IOException {
    String firstId = ids.getFirst();
    TransactionState firstState =
        client.executeWithRetries(
            "describe transactional id " + firstId,
            () ->
                requestStates(List.of(client.findCoordinator(firstId)), List.of(firstId))
                    .getFirst());
    if (!isBlocked(firstState, producers)) return firstState;
    return listUsableStates(producers).stream()
        .findFirst()
        .orElseThrow(
            () ->
                new IOException(
                    "Kafka cannot complete the last transaction of %s, and none of the transactional ids %s to %s is usable. Check the ACLs that docs/kafka-output.md lists."
                        .formatted(firstId, ids.get(1), ids.getLast())));
  }

  /** Returns the id whose coordinator can end a transaction of {@code producerId}, if any can. */
  Optional<String> findOwner(long producerId, List<PartitionProducer> producers)
      throws IOException {
    return listUsableStates(producers).stream()
        .filter(
            state -> state.errorCode() == Errors.NONE.code() && state.producerId() == producerId)
        .map(TransactionState::transactionalId)
        .findFirst();
  }

  /** Asks all brokers, because a deposed coordinator reports an old state too. */
  private List<TransactionState> listUsableStates(List<PartitionProducer> producers)
      throws IOException {
    return client
        .executeWithRetries(
            "describe the fallbacks of transactional id " + ids.getFirst(),
            () -> requestStates(client.fetchMetadata(List.of()).brokers(), ids))
        .stream()
        .filter(
            state ->
                state.errorCode() != Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED.code()
                    && !isBlocked(state, producers))
        .sorted(Comparator.comparingInt(state -> ids.indexOf(state.transactionalId())))
        .toList();
  }

  private static boolean isBlocked(TransactionState state, List<PartitionProducer> producers) {
    int maxEpoch = PartitionProducer.findMaxEpoch(producers, state.producerId());
    // The markers that abort an ongoing transaction have the next epoch.
    if (isOngoing(state)) return maxEpoch > state.producerEpoch() + 1;
    if (!state.transactionState().startsWith("Prepare")) return false;
    // The id stays blocked after the partitions have expired its producer id.
    boolean isOverdue =
        System.currentTimeMillis() - state.transactionStartTimeMs() > state.transactionTimeoutMs();
    return maxEpoch > state.producerEpoch()
        || (isOverdue
            && PartitionProducer.listOpenPartitions(producers, state.producerId()).isEmpty());
  }

  /** Fails unless exactly one of {@code brokers} coordinates each id that the principal may use. */
  private List<TransactionState> requestStates(Collection<Node> brokers, List<String> requestedIds)
      throws IOException {
    List<TransactionState> states = new ArrayList<>();
    List<String> unclaimedIds = new ArrayList<>(requestedIds);
    Map<String, Integer> coordinatorsById = new HashMap<>();
    for (Node broker : brokers) {
      DescribeTransactionsResponse response =
          client
              .getBrokerClient()
              .executeRequest(
                  broker,
                  new DescribeTransactionsRequest.Builder(
                      new DescribeTransactionsRequestData().setTransactionalIds(requestedIds)),
                  DescribeTransactionsResponse.class,
                  RetryingClient.REQUEST_TIMEOUT);
      for (TransactionState state : response.data().transactionStates()) {
        String id = state.transactionalId();
        switch (Errors.forCode(state.errorCode())) {
          case NONE, TRANSACTIONAL_ID_NOT_FOUND -> {
            if (!unclaimedIds.remove(id)) throw new IOException("two brokers coordinate " + id);
            coordinatorsById.put(id, broker.id());
            states.add(state);
          }
          case TRANSACTIONAL_ID_AUTHORIZATION_FAILED -> {
            if (unclaimedIds.remove(id)) states.add(state);
          }
          case NOT_COORDINATOR -> {}
          default -> KafkaErrors.checkErrorCode(state.errorCode(), null);
        }
      }
    }
    if (!unclaimedIds.isEmpty()) {
      throw new IOException("no broker coordinates " + unclaimedIds.getFirst());
    }
    if (requestedIds.size() > 1) checkCoordinators(brokers, coordinatorsById);
    return states;
  }

  /**
   * Checks that the states came from current coordinators. The real one escapes the requests if it
   * moves to a broker that has already answered. But a broker that has ever replaced a coordinator
   * no longer names it, whenever it is asked.
   */
  private void checkCoordinators(Collection<Node> brokers, Map<String, Integer> coordinatorsById)
      throws IOException {
    if (coordinatorsById.isEmpty()) return;
    var request = RetryingClient.createCoordinatorQuery(List.copyOf(coordinatorsById.keySet()));
    for (Node broker : brokers) {
      for (var coordinator :
          client.executeRequest(broker, request, FindCoordinatorResponse.class).coordinators()) {
        if (!Objects.equals(coordinatorsById.get(coordinator.key()), coordinator.nodeId())) {
          throw new IOException("the brokers disagree on the coordinator of " + coordinator.key());
        }
      }
    }
  }
}
