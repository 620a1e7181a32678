package dev.weir.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Locale;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Table;
import org.apache.iceberg.io.SupportsPrefixOperations;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.JsonUtil;
import org.apache.iceberg.util.LocationUtil;

/**
 * The files of one transaction in one table. A shard's writer ends with a file list, from which the
 * committer, which may be another worker, learns of the shard's files. The list is in Avro, because
 * some catalogs accept only Iceberg's file formats in a table.
 */
record TransactionFiles(Table table, String directory) {
  String formatFileLocation(int shard, int fileIndex, boolean isDeleteFile) {
    return formatDirectoryLocation()
        + String.format(
            Locale.ROOT, "%04d-%04d%s.parquet", shard, fileIndex, isDeleteFile ? "-deletes" : "");
  }

  /** Returns an entry of a file list, which takes a tenth of the heap of {@code file}. */
  String encodeFile(ContentFile<?> file) {
    return ContentFileParser.toJson(file, table.specs().get(file.specId()));
  }

  void writeFileList(int shard, List<String> encodedFiles) throws IOException {
    try (OutputStream output =
            table.io().newOutputFile(formatListLocation(shard)).createOrOverwrite();
        DataFileWriter<String> list = new DataFileWriter<>(new GenericDatumWriter<String>())) {
      list.create(Schema.create(Schema.Type.STRING), output);
      for (String file : encodedFiles) list.append(file);
    }
  }

  List<ContentFile<?>> readFileLists(List<Integer> shards) throws IOException {
    FileDescriptions files = new FileDescriptions(table.specs());
    for (int shard : shards) {
      try (InputStream input = table.io().newInputFile(formatListLocation(shard)).newStream();
          DataFileStream<Object> list = new DataFileStream<>(input, new GenericDatumReader<>())) {
        for (Object json : list) files.addFile(parseFile(json.toString()));
      }
    }
    return files.getFiles();
  }

  /** The library writes a partition's NaN or infinity as text, which it cannot read. */
  private ContentFile<?> parseFile(String text) throws IOException {
    JsonNode json = JsonUtil.mapper().readTree(text);
    PartitionSpec spec = table.specs().get(json.path("spec-id").asInt());
    if (spec != null && json.get("partition") instanceof ArrayNode values) {
      for (int index = 0; index < values.size(); index++) {
        if (values.get(index).isTextual()
            && spec.partitionType().fields().get(index).type().equals(Types.DoubleType.get()))
          values.set(index, Double.parseDouble(values.get(index).asText()));
      }
    }
    return ContentFileParser.fromJson(json, table.specs());
  }

  void deleteFileLists(List<Integer> shards) {
    for (int shard : shards) table.io().deleteFile(formatListLocation(shard));
  }

  void deleteAllFiles() throws IOException {
    String location = formatDirectoryLocation();
    // A REST catalog or the config file may select another implementation.
    if (table.io() instanceof WarehouseFileIo io) io.deleteDirectory(location);
    else ((SupportsPrefixOperations) table.io()).deletePrefix(location);
  }

  private String formatDirectoryLocation() {
    return LocationUtil.stripTrailingSlash(table.location()) + "/data/weir-" + directory + "/";
  }

  private String formatListLocation(int shard) {
    return formatDirectoryLocation() + String.format(Locale.ROOT, "%04d-files.avro", shard);
  }
}
