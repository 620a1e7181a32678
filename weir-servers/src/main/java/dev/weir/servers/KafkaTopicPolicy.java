package dev.weir.servers;

import java.util.Map;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.server.policy.AlterConfigPolicy;
import org.apache.kafka.server.policy.CreateTopicPolicy;

/**
 * A broker's policy that refuses topic settings, as managed services do. The broker property {@code
 * refused.configs.PREFIX} is a regular expression for the settings that the topics {@code PREFIX.*}
 * cannot have. A manual placement counts as the setting {@code replica.assignment}.
 */
public final class KafkaTopicPolicy implements CreateTopicPolicy, AlterConfigPolicy {
  private Map<String, ?> brokerProperties = Map.of();

  @Override
  public void configure(Map<String, ?> properties) {
    brokerProperties = properties;
  }

  @Override
  public void validate(CreateTopicPolicy.RequestMetadata request) {
    checkConfig(request.topic(), request.configs());
    if (request.replicasAssignments() != null)
      checkConfig(request.topic(), Map.of("replica.assignment", ""));
  }

  @Override
  public void validate(AlterConfigPolicy.RequestMetadata request) {
    checkConfig(request.resource().name(), request.configs());
  }

  @Override
  public void close() {}

  private void checkConfig(String topicName, Map<String, String> config) {
    Object pattern = brokerProperties.get("refused.configs." + topicName.split("\\.", 2)[0]);
    for (String key : config.keySet()) {
      if (pattern != null && key.matches(pattern.toString()))
        throw new PolicyViolationException(key + " is not configurable");
    }
  }
}
