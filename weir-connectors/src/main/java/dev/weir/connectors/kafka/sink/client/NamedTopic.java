package dev.weir.connectors.kafka.sink.client;

import java.util.Map;

/**
 * A stream's topic outside the output's prefix, which other producers may have used before.
 *
 * @param startOffsets by partition index, the end of those producers' records, unless it is 0. The
 *     job's rows follow it, so a recovery reads nothing before it.
 */
public record NamedTopic(String name, Map<Integer, Long> startOffsets) {}
