package dev.weir.systemtests.format;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.TimestampProto;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.avro.Schema;
import org.apache.avro.SchemaCompatibility;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;

/**
 * The part of a Schema Registry's REST API that a producer uses, on loopback. Avro subjects are
 * backward compatible. It also decodes values, with the Avro and Protobuf libraries.
 */
public final class WritableRegistry implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int FIRST_ID = 300;
  private static final Response NOT_FOUND = new Response(404, Map.of("error_code", 40401));

  private record Version(String subject, int version, int id, String schemaType, String schema) {}

  private record Response(int status, Object body) {}

  private final List<Version> versions = new ArrayList<>();
  private final HttpServer server;
  private volatile boolean isAvailable = true;

  public WritableRegistry() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::handleRequest);
    server.start();
  }

  public String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  public void setAvailable(boolean isAvailable) {
    this.isAvailable = isAvailable;
  }

  public synchronized int addSchema(String subject, String schemaType, String schema) {
    versions.add(
        new Version(
            subject,
            listVersions(subject).size() + 1,
            FIRST_ID + versions.size(),
            schemaType,
            schema));
    return versions.getLast().id();
  }

  public synchronized List<String> listSchemas(String subject) {
    return listVersions(subject).stream().map(Version::schema).toList();
  }

  /** Returns the fields by name, without those that are null or absent. */
  public synchronized Map<String, Object> decodeValue(byte[] value) throws Exception {
    ByteBuffer buffer = ByteBuffer.wrap(value);
    if (buffer.get() != 0) throw new AssertionError("the magic byte is not 0");
    Version version = versions.get(buffer.getInt() - FIRST_ID);
    Map<String, Object> fields = new HashMap<>();
    if (version.schemaType().equals("AVRO")) {
      Schema schema = new Schema.Parser().parse(version.schema());
      BinaryDecoder decoder =
          DecoderFactory.get().binaryDecoder(value, buffer.position(), buffer.remaining(), null);
      GenericRecord record = new GenericDatumReader<GenericRecord>(schema).read(null, decoder);
      if (!decoder.isEnd()) throw new AssertionError("bytes follow the Avro record");
      for (Schema.Field field : schema.getFields()) {
        Object datum = record.get(field.pos());
        if (datum != null)
          fields.put(field.name(), datum instanceof CharSequence ? datum.toString() : datum);
      }
      return fields;
    }
    if (buffer.get() != 0) throw new AssertionError("the message indexes are not [0]");
    Descriptor type = buildDescriptor(version.schema());
    DynamicMessage message = DynamicMessage.parseFrom(type, ByteString.copyFrom(buffer.slice()));
    if (!message.getUnknownFields().isEmpty()
        || !ByteBuffer.wrap(message.toByteArray()).equals(buffer))
      throw new AssertionError("the library writes other bytes for " + message);
    type.getFields().stream()
        .filter(field -> !field.hasPresence() || message.hasField(field))
        .forEach(field -> fields.put(field.getName(), message.getField(field)));
    return fields;
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      JsonNode request = JSON.readTree(exchange.getRequestBody());
      Response response =
          isAvailable
              ? createResponse(
                  exchange.getRequestURI().getPath(),
                  String.valueOf(exchange.getRequestURI().getQuery()),
                  request)
              : new Response(503, Map.of());
      byte[] body = JSON.writeValueAsBytes(response.body());
      exchange.sendResponseHeaders(response.status(), body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private synchronized Response createResponse(String path, String query, JsonNode request) {
    List<String> segments = List.of(path.substring(1).split("/", -1));
    if (segments.getFirst().equals("schemas")) {
      int index = Integer.parseInt(segments.get(2)) - FIRST_ID;
      if (index >= versions.size()) return NOT_FOUND;
      Version version = versions.get(index);
      if (path.endsWith("/versions")) return new Response(200, List.of(version));
      if (!query.contains("format=serialized")) return new Response(200, version);
      return new Response(
          200,
          Map.of(
              "schema",
              Base64.getEncoder().encodeToString(parseProto(version.schema()).toByteArray())));
    }
    String subject = segments.get(segments.indexOf("subjects") + 1);
    List<Version> known = listVersions(subject);
    String schema = request.path("schema").asText();
    if (path.endsWith("/versions")) {
      List<String> reasons = listIncompatibilities(known, schema);
      if (!reasons.isEmpty()) return new Response(409, Map.of("message", reasons.toString()));
      return new Response(
          200, Map.of("id", addSchema(subject, request.path("schemaType").asText(), schema)));
    }
    if (known.isEmpty()) return NOT_FOUND;
    if (segments.getFirst().equals("compatibility")) {
      List<String> reasons = listIncompatibilities(known, schema);
      return new Response(200, Map.of("is_compatible", reasons.isEmpty(), "messages", reasons));
    }
    if (path.endsWith("/latest")) return new Response(200, known.getLast());
    if (path.contains("/versions/"))
      return new Response(200, known.get(Integer.parseInt(segments.getLast()) - 1));
    return known.stream()
        .filter(version -> version.schema().equals(schema))
        .findFirst()
        .map(version -> new Response(200, version))
        .orElse(NOT_FOUND);
  }

  private List<Version> listVersions(String subject) {
    return versions.stream().filter(version -> version.subject().equals(subject)).toList();
  }

  private static List<String> listIncompatibilities(List<Version> known, String schema) {
    if (known.isEmpty() || !known.getLast().schemaType().equals("AVRO")) return List.of();
    return SchemaCompatibility.checkReaderWriterCompatibility(
            new Schema.Parser().parse(schema), new Schema.Parser().parse(known.getLast().schema()))
        .getResult()
        .getIncompatibilities()
        .stream()
        .map(reason -> reason.getType() + " " + reason.getMessage())
        .toList();
  }

  private static Descriptor buildDescriptor(String text) throws DescriptorValidationException {
    return FileDescriptor.buildFrom(
            parseProto(text), new FileDescriptor[] {TimestampProto.getDescriptor()})
        .getMessageTypes()
        .getFirst();
  }

  /** Parses a file with one message of scalars and timestamps. */
  private static FileDescriptorProto parseProto(String text) {
    DescriptorProto.Builder message =
        DescriptorProto.newBuilder().setName(text.replaceAll("(?s).*message (\\w+).*", "$1"));
    for (Matcher matcher = Pattern.compile("(optional )?([\\w.]+) (\\w+) = (\\d+);").matcher(text);
        matcher.find(); ) {
      FieldDescriptorProto.Builder field =
          message
              .addFieldBuilder()
              .setName(matcher.group(3))
              .setNumber(Integer.parseInt(matcher.group(4)));
      String type = matcher.group(2);
      if (type.contains(".")) field.setTypeName("." + type);
      else
        field.setType(FieldDescriptorProto.Type.valueOf("TYPE_" + type.toUpperCase(Locale.ROOT)));
      if (matcher.group(1) == null) continue;
      field.setProto3Optional(true).setOneofIndex(message.getOneofDeclCount());
      message.addOneofDeclBuilder().setName("_" + field.getName());
    }
    for (Matcher matcher = Pattern.compile("reserved (\\d+);").matcher(text); matcher.find(); ) {
      int number = Integer.parseInt(matcher.group(1));
      message.addReservedRangeBuilder().setStart(number).setEnd(number + 1);
    }
    return FileDescriptorProto.newBuilder()
        .setName("default")
        .setSyntax("proto3")
        .addDependency(TimestampProto.getDescriptor().getName())
        .addMessageType(message)
        .build();
  }
}
