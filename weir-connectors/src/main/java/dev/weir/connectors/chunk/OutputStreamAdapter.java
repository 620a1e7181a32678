package dev.weir.connectors.chunk;

import dev.weir.api.codec.ByteArrayOutput;
import java.io.OutputStream;

/** Lets one encoder of a library write to any {@link ByteArrayOutput}. */
public final class OutputStreamAdapter extends OutputStream {
  private ByteArrayOutput target = new ByteArrayOutput(0);

  public void setTarget(ByteArrayOutput newTarget) {
    target = newTarget;
  }

  @Override
  public void write(int value) {
    target.writeByte(value);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    target.writeBytes(bytes, offset, length);
  }
}
