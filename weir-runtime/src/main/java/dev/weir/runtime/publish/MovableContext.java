package dev.weir.runtime.publish;

import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.SessionContext;
import java.io.IOException;
import java.util.List;

/** The context of one sink session. It answers for whichever publisher has the session. */
final class MovableContext implements SessionContext {
  private volatile SessionContext owner;

  MovableContext(SessionContext owner) {
    this.owner = owner;
  }

  void setOwner(SessionContext newOwner) {
    owner = newOwner;
  }

  @Override
  public String getJobId() {
    return owner.getJobId();
  }

  @Override
  public long getEpoch() {
    return owner.getEpoch();
  }

  @Override
  public List<OutputSchema<?>> getStreams() {
    return owner.getStreams();
  }

  @Override
  public boolean mayBeCommitted(long checkpoint) {
    return owner.mayBeCommitted(checkpoint);
  }

  @Override
  public void checkEpoch() throws IOException {
    owner.checkEpoch();
  }
}
