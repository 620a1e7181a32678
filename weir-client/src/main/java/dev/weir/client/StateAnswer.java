package dev.weir.client;

import com.fasterxml.jackson.databind.JsonNode;

/**
 * The answer to a read.
 *
 * @param jobId differs between two jobs that have had the same name
 * @param checkpoint the published checkpoint whose state the job has read
 * @param value what the job's read has returned
 */
public record StateAnswer(String jobId, long checkpoint, JsonNode value) {}
