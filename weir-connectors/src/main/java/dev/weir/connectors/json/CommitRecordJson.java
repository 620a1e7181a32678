package dev.weir.connectors.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import dev.weir.api.JobHaltedException;
import dev.weir.api.codec.Utf8;
import dev.weir.api.sink.ClockAdvance;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.Erasure;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The stored form of a {@link CommitRecord}: one JSON object. Unknown fields are ignored. */
public final class CommitRecordJson {
  private static final long FORMAT_VERSION = 1;
  private static final JsonFactory JSON_FACTORY =
      JsonFactory.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  /** Writes fields into an open object. */
  @FunctionalInterface
  public interface FieldWriter {
    void writeFields(JsonGenerator generator) throws IOException;
  }

  private CommitRecordJson() {}

  /** Returns the JSON object in UTF-8, with no line break. */
  public static byte[] encodeCommit(CommitRecord commit) {
    return encodeCommit(commit, _ -> {});
  }

  /** Like {@link #encodeCommit(CommitRecord)}, with fields of one kind of sink at the end. */
  public static byte[] encodeCommit(CommitRecord commit, FieldWriter extraFields) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator generator = JSON_FACTORY.createGenerator(output)) {
      generator.writeStartObject();
      generator.writeNumberField("checkpoint", commit.checkpoint());
      writeOffsets(generator, "offsets", commit.offsets());
      generator.writeArrayFieldStart("finished");
      for (int partition : commit.finished()) generator.writeNumber(partition);
      generator.writeEndArray();
      if (commit.watermark() != null) generator.writeNumberField("watermark", commit.watermark());
      if (!commit.advances().isEmpty()) writeAdvances(generator, commit.advances());
      if (!commit.erasures().isEmpty()) writeErasures(generator, commit.erasures());
      if (!commit.startOffsets().isEmpty())
        writeOffsets(generator, "start_offsets", commit.startOffsets());
      if (commit.isComplete() != null) generator.writeBooleanField("complete", commit.isComplete());
      if (commit.isFinal()) generator.writeBooleanField("final", true);
      generator.writeStringField("job_id", commit.jobId());
      if (commit.checkpointId() != null)
        generator.writeStringField("checkpoint_id", commit.checkpointId());
      generator.writeNumberField("epoch", commit.epoch());
      generator.writeNumberField("format_version", FORMAT_VERSION);
      extraFields.writeFields(generator);
      generator.writeEndObject();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return output.toByteArray();
  }

  /** Throws {@link JobHaltedException} if {@code json} is not a commit record of this version. */
  public static CommitRecord decodeCommit(byte[] json) {
    try (JsonParser parser = JSON_FACTORY.createParser(json)) {
      return parseCommit(parser);
    } catch (IOException exception) {
      String reason =
          exception instanceof JsonProcessingException jsonException
              ? jsonException.getOriginalMessage()
              : exception.toString();
      throw new JobHaltedException(
          "The output's last commit record was not written by Weir, or is damaged (%s). Restore it, or choose another --output."
              .formatted(reason.lines().findFirst().orElse("")),
          exception);
    }
  }

  private static void writeOffsets(JsonGenerator generator, String name, Map<String, Long> offsets)
      throws IOException {
    generator.writeObjectFieldStart(name);
    for (Map.Entry<String, Long> offset : offsets.entrySet()) {
      generator.writeNumberField(offset.getKey(), offset.getValue());
    }
    generator.writeEndObject();
  }

  private static void writeAdvances(JsonGenerator generator, List<ClockAdvance> advances)
      throws IOException {
    generator.writeArrayFieldStart("advances");
    for (ClockAdvance advance : advances) {
      generator.writeStartObject();
      generator.writeStringField("partition", advance.partition());
      generator.writeNumberField("offset", advance.offset());
      generator.writeNumberField("clock", advance.clock());
      generator.writeEndObject();
    }
    generator.writeEndArray();
  }

  private static void writeErasures(JsonGenerator generator, List<Erasure> erasures)
      throws IOException {
    generator.writeArrayFieldStart("erasures");
    for (Erasure erasure : erasures) {
      generator.writeStartObject();
      generator.writeStringField("function", erasure.function());
      generator.writeStringField("key", Utf8.escapeUnstorableCharacters(erasure.key()));
      generator.writeEndObject();
    }
    generator.writeEndArray();
  }

  private static CommitRecord parseCommit(JsonParser parser) throws IOException {
    Long checkpoint = null;
    Map<String, Long> offsets = null;
    Map<String, Long> startOffsets = Map.of();
    List<Integer> finished = null;
    String jobId = null;
    String checkpointId = null;
    Long epoch = null;
    Boolean isComplete = null;
    boolean isFinal = false;
    Long watermark = null;
    List<ClockAdvance> advances = List.of();
    List<Erasure> erasures = List.of();
    Long formatVersion = null;
    expectNextToken(parser, JsonToken.START_OBJECT);
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      switch (name) {
        case "checkpoint" -> checkpoint = parseLong(parser);
        case "offsets" -> offsets = parseOffsets(parser);
        case "start_offsets" -> startOffsets = parseOffsets(parser);
        case "finished" -> finished = parseFinished(parser);
        case "watermark" -> watermark = parseLong(parser);
        case "advances" -> advances = parseAdvances(parser);
        case "erasures" -> erasures = parseErasures(parser);
        case "complete" -> isComplete = parseBoolean(parser);
        case "final" -> isFinal = parseBoolean(parser);
        case "epoch" -> epoch = parseLong(parser);
        case "format_version" -> formatVersion = parseLong(parser);
        case "job_id" -> jobId = parseString(parser);
        case "checkpoint_id" -> checkpointId = parseString(parser);
        default -> skipValue(parser);
      }
    }
    if (parser.nextToken() != null) throw new JsonParseException(parser, "data after the object");
    if (requireField(parser, "format_version", formatVersion) != FORMAT_VERSION) {
      throw new JobHaltedException(
          "The output's last commit record has format_version=%d, but this release reads %d. Run the release that wrote it."
              .formatted(formatVersion, FORMAT_VERSION));
    }
    return new CommitRecord(
        requireField(parser, "checkpoint", checkpoint),
        requireField(parser, "offsets", offsets),
        startOffsets,
        requireField(parser, "finished", finished),
        requireField(parser, "job_id", jobId),
        checkpointId,
        requireField(parser, "epoch", epoch),
        isComplete,
        watermark,
        advances,
        erasures,
        isFinal);
  }

  private static List<Erasure> parseErasures(JsonParser parser) throws IOException {
    List<Erasure> erasures = new ArrayList<>();
    expectNextToken(parser, JsonToken.START_ARRAY);
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      expectCurrentToken(parser, JsonToken.START_OBJECT);
      String function = null;
      String key = null;
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        switch (name) {
          case "function" -> function = parseString(parser);
          case "key" -> key = parseString(parser);
          default -> skipValue(parser);
        }
      }
      erasures.add(
          new Erasure(
              requireField(parser, "function", function), requireField(parser, "key", key)));
    }
    return erasures;
  }

  private static List<ClockAdvance> parseAdvances(JsonParser parser) throws IOException {
    List<ClockAdvance> advances = new ArrayList<>();
    expectNextToken(parser, JsonToken.START_ARRAY);
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      expectCurrentToken(parser, JsonToken.START_OBJECT);
      String partition = null;
      Long offset = null;
      Long clock = null;
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        switch (name) {
          case "partition" -> partition = parseString(parser);
          case "offset" -> offset = parseLong(parser);
          case "clock" -> clock = parseLong(parser);
          default -> skipValue(parser);
        }
      }
      advances.add(
          new ClockAdvance(
              requireField(parser, "partition", partition),
              requireField(parser, "offset", offset),
              requireField(parser, "clock", clock)));
    }
    return advances;
  }

  private static void skipValue(JsonParser parser) throws IOException {
    parser.nextToken();
    parser.skipChildren();
  }

  private static Map<String, Long> parseOffsets(JsonParser parser) throws IOException {
    Map<String, Long> offsets = new LinkedHashMap<>();
    expectNextToken(parser, JsonToken.START_OBJECT);
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      offsets.put(name, parseLong(parser));
    }
    return offsets;
  }

  private static List<Integer> parseFinished(JsonParser parser) throws IOException {
    List<Integer> partitions = new ArrayList<>();
    expectNextToken(parser, JsonToken.START_ARRAY);
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      expectCurrentToken(parser, JsonToken.VALUE_NUMBER_INT);
      partitions.add(parser.getIntValue());
    }
    return partitions;
  }

  private static String parseString(JsonParser parser) throws IOException {
    expectNextToken(parser, JsonToken.VALUE_STRING);
    return parser.getText();
  }

  private static boolean parseBoolean(JsonParser parser) throws IOException {
    parser.nextToken();
    return parser.getBooleanValue();
  }

  private static long parseLong(JsonParser parser) throws IOException {
    expectNextToken(parser, JsonToken.VALUE_NUMBER_INT);
    return parser.getLongValue();
  }

  private static void expectNextToken(JsonParser parser, JsonToken expected) throws IOException {
    parser.nextToken();
    expectCurrentToken(parser, expected);
  }

  private static void expectCurrentToken(JsonParser parser, JsonToken expected) throws IOException {
    if (!parser.hasToken(expected)) {
      throw new JsonParseException(
          parser,
          "expected %s at path '%s', found %s"
              .formatted(
                  expected, parser.getParsingContext().pathAsPointer(), parser.currentToken()));
    }
  }

  private static <V> V requireField(JsonParser parser, String name, @Nullable V value)
      throws IOException {
    if (value == null) throw new JsonParseException(parser, "field " + name + " is missing");
    return value;
  }
}
