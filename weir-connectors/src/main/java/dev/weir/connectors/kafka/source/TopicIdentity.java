package dev.weir.connectors.kafka.source;

import org.apache.kafka.common.Uuid;

/** Identifies one log. A topic that is deleted and created again has a new {@code topicId}. */
record TopicIdentity(String clusterId, String topicName, Uuid topicId) {}
