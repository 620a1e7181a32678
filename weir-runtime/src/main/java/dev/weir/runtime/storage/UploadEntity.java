package dev.weir.runtime.storage;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import org.apache.http.entity.ByteArrayEntity;

/** The body of a request, which tells a listener whenever the socket has taken a slice of it. */
final class UploadEntity extends ByteArrayEntity {
  /** The SDK's entity makes a system call for every 4 KiB. */
  private static final int SLICE_BYTES = 64 << 10;

  private final ByteBuffer body;
  private final Runnable progressListener;

  UploadEntity(ByteBuffer body, Runnable progressListener) {
    super(body.array(), body.arrayOffset() + body.position(), body.remaining());
    this.body = body;
    this.progressListener = progressListener;
  }

  @Override
  public void writeTo(OutputStream stream) throws IOException {
    for (int offset = body.position(); offset < body.limit(); ) {
      int length = Math.min(SLICE_BYTES, body.limit() - offset);
      stream.write(body.array(), body.arrayOffset() + offset, length);
      offset += length;
      progressListener.run();
    }
    stream.flush();
  }
}
