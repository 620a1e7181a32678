package dev.weir.connectors.registry;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.weir.api.ConfigurationException;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.OutputSchema;
import dev.weir.connectors.avro.AvroSchemas;
import dev.weir.connectors.protobuf.ProtobufSchemas;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.apache.avro.Schema;

/**
 * The subject of an output stream's values. All methods block, throw {@link IOException} in an
 * outage, and {@link ConfigurationException} with the registry's reason to refuse the schema.
 *
 * @param recordName the full name of the Avro record or Protobuf message
 */
public record OutputSubject(
    URI url,
    String subject,
    SchemaRegistry.PropertyLoader propertyLoader,
    SchemaType type,
    String recordName,
    OutputSchema<?> stream) {
  private static final String NAME_PATTERN = "[A-Za-z_]\\w*";

  /** The names are those of the REST API. */
  public enum SchemaType {
    AVRO,
    PROTOBUF
  }

  private interface Call<T> {
    T callRegistry(RegistryClient client) throws IOException;
  }

  /** Returns the schema of the stream's columns, if it can follow the subject's versions. */
  public DerivedSchema deriveCompatibleSchema() throws IOException {
    return executeCall(
        client -> {
          checkNames();
          DerivedSchema schema = deriveSchema(client);
          if (findId(client, schema).isPresent()) return schema;
          JsonNode result =
              client
                  .postSchema(
                      "/compatibility" + getPath() + "/versions/latest?verbose=true",
                      type.name(),
                      schema.text())
                  .orElse(null);
          if (result == null || result.path("is_compatible").asBoolean()) return schema;
          throw new SchemaRefusedException(
              "it is incompatible with the latest version: "
                  + result
                      .path("messages")
                      .valueStream()
                      .map(JsonNode::asText)
                      .collect(Collectors.joining(" ")));
        });
  }

  /** Returns the id of {@code schema}. It needs no permission to write if the subject has it. */
  public int registerSchema(DerivedSchema schema) throws IOException {
    return executeCall(
        client -> {
          Optional<Integer> id = findId(client, schema);
          if (id.isPresent()) return id.get();
          return readId(
              client
                  .postSchema(getPath() + "/versions", type.name(), schema.text())
                  .orElseThrow(
                      () -> new IOException("HTTP status 404; correct the option registry")));
        });
  }

  /** Returns whether a version of the subject has {@code id}. */
  public boolean hasSchema(int id) throws IOException {
    return executeCall(
        client ->
            client
                .findDocument(
                    "/schemas/ids/%d/versions?subject=%s"
                        .formatted(id, RegistryClient.encodeSubject(subject)))
                .stream()
                .flatMap(JsonNode::valueStream)
                .anyMatch(version -> version.path("subject").asText().equals(subject)));
  }

  private void checkNames() {
    if (!recordName.matches(NAME_PATTERN + "(\\." + NAME_PATTERN + ")*"))
      throw new SchemaRefusedException(
          "its name is not [NAMESPACE.]NAME; set %s.record-name".formatted(stream.name()));
    for (Column<?> column : stream.format().columns()) {
      if (!column.name().matches(NAME_PATTERN))
        throw new SchemaRefusedException(
            "the column name %s does not match %s".formatted(column.name(), NAME_PATTERN));
    }
  }

  private DerivedSchema deriveSchema(RegistryClient client) throws IOException {
    JsonNode latest = client.findDocument(getPath() + "/versions/latest").orElse(null);
    String latestType = latest == null ? type.name() : latest.path("schemaType").asText("AVRO");
    if (!latestType.equals(type.name()))
      throw new SchemaRefusedException("the subject has the schema type " + latestType);
    List<SubjectVersion<Integer>> ids = latest == null ? List.of() : fetchIds(client, latest);
    if (type == SchemaType.AVRO) {
      List<SubjectVersion<Schema>> versions = new ArrayList<>();
      for (SubjectVersion<Integer> id : ids) {
        client
            .fetchAvroSchema(new SchemaId(id.schema(), null), subject)
            .ifPresent(schema -> versions.add(new SubjectVersion<>(id.number(), schema)));
      }
      return AvroSchemas.deriveSchema(recordName, stream.format(), versions);
    }
    List<SubjectVersion<FileDescriptorProto>> versions = new ArrayList<>();
    for (SubjectVersion<Integer> id : ids)
      versions.add(new SubjectVersion<>(id.number(), fetchDescriptor(client, id.schema())));
    return ProtobufSchemas.deriveSchema(recordName, stream.format(), versions);
  }

  /** Returns the schema ids of the versions that are not deleted, from {@code latest} back. */
  private List<SubjectVersion<Integer>> fetchIds(RegistryClient client, JsonNode latest)
      throws IOException {
    int latestNumber = latest.path("version").asInt();
    List<SubjectVersion<Integer>> ids =
        new ArrayList<>(List.of(new SubjectVersion<>(latestNumber, readId(latest))));
    for (int number = latestNumber - 1; number > 0; number--) {
      JsonNode version = client.findDocument(getPath() + "/versions/" + number).orElse(null);
      if (version != null && version.path("schemaType").asText("AVRO").equals(type.name()))
        ids.add(new SubjectVersion<>(number, readId(version)));
    }
    return ids;
  }

  private FileDescriptorProto fetchDescriptor(RegistryClient client, int id) throws IOException {
    JsonNode document =
        client
            .findDocument(
                "/schemas/ids/%d?format=serialized&subject=%s"
                    .formatted(id, RegistryClient.encodeSubject(subject)))
            .orElseThrow(() -> new IOException("schema id %d is missing".formatted(id)));
    try {
      return FileDescriptorProto.parseFrom(
          Base64.getDecoder().decode(document.path("schema").asText()));
    } catch (IllegalArgumentException | InvalidProtocolBufferException _) {
      throw new SchemaRefusedException(
          "the field numbers of schema id %d are unknown, because the registry ignores format=serialized"
              .formatted(id));
    }
  }

  private Optional<Integer> findId(RegistryClient client, DerivedSchema schema) throws IOException {
    Optional<JsonNode> version = client.postSchema(getPath(), type.name(), schema.text());
    return version.isEmpty() ? Optional.empty() : Optional.of(readId(version.get()));
  }

  private static int readId(JsonNode document) throws IOException {
    JsonNode id = document.path("id");
    if (!id.isInt() || id.intValue() <= 0) throw new IOException("the response has no schema id");
    return id.intValue();
  }

  private String getPath() {
    return "/subjects/" + RegistryClient.encodeSubject(subject);
  }

  private <T> T executeCall(Call<T> call) throws IOException {
    try (RegistryClient client = new RegistryClient(url, propertyLoader.loadProperties())) {
      return call.callRegistry(client);
    } catch (SchemaRefusedException refusal) {
      throw new ConfigurationException(
          "The schema of the stream %s is refused for the subject %s at %s: %s"
              .formatted(stream.name(), subject, url, refusal.getMessage()));
    } catch (IOException exception) {
      throw new IOException(
          "Cannot resolve the schema of the stream %s in the Schema Registry at %s: %s"
              .formatted(stream.name(), url, exception.getMessage()),
          exception);
    }
  }
}
