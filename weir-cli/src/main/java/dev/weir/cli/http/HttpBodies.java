package dev.weir.cli.http;

import dev.weir.state.storage.ContentObjects;
import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;

/** Blocking transfers of bodies, each within a {@link TransferDeadline}. */
final class HttpBodies {
  private static final int SMALL_BODY_BYTES = 32 << 10;
  private static final int WRITE_BYTES = 64 << 10;

  private HttpBodies() {}

  /** A request's body, of which only {@code prefix} has been read. */
  @SuppressWarnings("ArrayRecordComponent")
  record RequestBody(Context context, byte[] prefix, int maxByteCount) {
    /** A small body is complete, and needs no budget. */
    boolean isSmall() {
      return prefix.length <= SMALL_BODY_BYTES;
    }

    /** Returns the limit for a body without {@code Content-Length}. */
    int getExpectedByteCount() {
      long byteCount = context.req().getContentLengthLong();
      return byteCount < 0 ? maxByteCount : (int) byteCount;
    }

    byte[] readContent() throws IOException {
      if (isSmall()) return prefix;
      TransferDeadline deadline = new TransferDeadline(System.nanoTime());
      InputStream input = context.bodyInputStream();
      byte[] content = Arrays.copyOf(prefix, getExpectedByteCount());
      int offset = prefix.length;
      while (offset < content.length) {
        int readCount = input.read(content, offset, content.length - offset);
        if (readCount < 0) return Arrays.copyOf(content, offset);
        offset += readCount;
        deadline.checkProgress(offset, System.nanoTime());
      }
      if (input.read() >= 0) throw createTooLargeException(maxByteCount);
      return content;
    }

    /** Consumes the body without holding it, and returns its SHA-256. */
    String readDigest() throws IOException {
      return ContentObjects.computeDigest(
          new SequenceInputStream(new ByteArrayInputStream(prefix), context.bodyInputStream()));
    }
  }

  /** Returns whether the request's headers promise a body that needs no budget. */
  static boolean isSmall(Context context) {
    long byteCount = context.req().getContentLengthLong();
    return byteCount >= 0 && byteCount <= SMALL_BODY_BYTES;
  }

  static RequestBody openBody(Context context, int maxByteCount) throws IOException {
    if (context.req().getContentLengthLong() > maxByteCount)
      throw createTooLargeException(maxByteCount);
    return new RequestBody(
        context, context.bodyInputStream().readNBytes(SMALL_BODY_BYTES + 1), maxByteCount);
  }

  /** A client reads the response only after it has sent the body. */
  static void discardBody(Context context) throws IOException {
    context.bodyInputStream().transferTo(OutputStream.nullOutputStream());
  }

  /**
   * Closes the connection after a failure, so that a partial body does not appear complete. The
   * minimum rate applies only while {@code isMemoryContended}.
   */
  static void writeBody(
      Context context, String contentType, byte[] content, BooleanSupplier isMemoryContended)
      throws IOException {
    TransferDeadline deadline = new TransferDeadline(System.nanoTime());
    OutputStream output = context.contentType(contentType).outputStream();
    try {
      for (int offset = 0; offset < content.length; offset += WRITE_BYTES) {
        if (isMemoryContended.getAsBoolean()) deadline.checkProgress(offset, System.nanoTime());
        output.write(content, offset, Math.min(WRITE_BYTES, content.length - offset));
      }
    } catch (IOException exception) {
      ServletContextRequest.getServletContextRequest(context.req())
          .getServletChannel()
          .abort(exception);
      throw exception;
    }
  }

  private static HttpResponseException createTooLargeException(int maxByteCount) {
    return new HttpResponseException(
        HttpStatus.CONTENT_TOO_LARGE.getCode(),
        "The request body exceeds the limit of %d MiB".formatted(maxByteCount >> 20));
  }
}
