package dev.weir.runtime.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.state.storage.ObjectInfo;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.protocols.query.unmarshall.XmlDomParser;
import software.amazon.awssdk.protocols.query.unmarshall.XmlElement;

/** The XML documents of the S3 operations that Weir uses. */
final class S3Xml {
  /** The objects are named by their keys. {@code continuationToken} is null on the last page. */
  record ListPage(List<ObjectInfo> objects, @Nullable String continuationToken) {}

  record DeletionError(@Nullable String key, @Nullable String code) {}

  private S3Xml() {}

  /** Returns an element without a name or children if {@code body} is not XML. */
  static XmlElement parseDocument(byte[] body) {
    try {
      if (body.length > 0) return XmlDomParser.parse(new ByteArrayInputStream(body));
    } catch (SdkException _) {
      // A proxy may answer with any text, and the callers check for the elements that they need.
    }
    return XmlElement.empty();
  }

  static @Nullable String findText(XmlElement parent, String name) {
    List<XmlElement> children = parent.getElementsByName(name);
    return children.isEmpty() ? null : children.getFirst().textContent();
  }

  static ListPage readListPage(XmlElement document) throws IOException {
    String truncation = findText(document, "IsTruncated");
    String token = findText(document, "NextContinuationToken");
    if (truncation == null && findText(document, "Name") == null) {
      throw new IOException("The response is not a list page");
    }
    boolean isTruncated = truncation == null ? token != null : Boolean.parseBoolean(truncation);
    if (isTruncated && token == null) {
      throw new IOException("The list page is truncated and has no continuation token");
    }
    List<ObjectInfo> objects = new ArrayList<>();
    for (XmlElement entry : document.getElementsByName("Contents")) {
      String key = findText(entry, "Key");
      String size = findText(entry, "Size");
      if (key == null || size == null || !size.matches("\\d{1,18}")) {
        throw new IOException(
            "The list page has an entry with Key=%s Size=%s".formatted(key, size));
      }
      objects.add(new ObjectInfo(key, Long.parseLong(size), parseModifiedMillis(entry)));
    }
    return new ListPage(objects, isTruncated ? token : null);
  }

  private static long parseModifiedMillis(XmlElement entry) {
    String text = findText(entry, "LastModified");
    try {
      return text == null ? ObjectInfo.UNKNOWN_TIME : Instant.parse(text).toEpochMilli();
    } catch (DateTimeParseException _) {
      return ObjectInfo.UNKNOWN_TIME;
    }
  }

  static byte[] encodeDeletion(List<String> keys) {
    StringBuilder xml =
        new StringBuilder("<Delete xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\">");
    for (String key : keys) {
      String escapedKey = key.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
      xml.append("<Object><Key>").append(escapedKey).append("</Key></Object>");
    }
    return xml.append("<Quiet>true</Quiet></Delete>").toString().getBytes(UTF_8);
  }

  static List<DeletionError> readDeletionErrors(XmlElement document) throws IOException {
    if (!"DeleteResult".equals(document.elementName())) {
      throw new IOException("The response to the deletion is not a DeleteResult");
    }
    return document.getElementsByName("Error").stream()
        .map(error -> new DeletionError(findText(error, "Key"), findText(error, "Code")))
        .toList();
  }
}
