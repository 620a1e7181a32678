package dev.weir.runtime.protocol;

import dev.weir.runtime.platform.Transport;
import java.util.Optional;

/** A command or report cannot be sent. That fails the job to which it belongs, and nothing else. */
public final class MessageTooLargeException extends RuntimeException {
  private static final long serialVersionUID = 1;

  MessageTooLargeException(String type, int byteCount) {
    super(
        ("The job's %s message has %d bytes, and the limit is %d, or %d after compression. It grows with the"
                + " number of input files or partitions, and with the output of one checkpoint. Use fewer and"
                + " larger files, or a shorter --checkpoint-interval.")
            .formatted(type, byteCount, MessageCodec.MAX_MESSAGE_BYTES, Transport.MAX_FRAME_BYTES));
  }

  /** Returns the report that ends the attempt or preparation of {@code unsent}, if it has one. */
  public Optional<Report> createFailureReport(Object unsent) {
    Failure failure = new Failure(String.valueOf(getMessage()), 1);
    return Optional.ofNullable(
        switch (unsent) {
          case Command.Prepare prepare ->
              new Report.PrepareFailed(prepare.requestId(), failure, /* isOutage= */ false);
          case Command.Deploy deploy -> new Report.Failed(deploy.attempt(), failure);
          case Command.AttemptCommand command -> new Report.Failed(command.attempt(), failure);
          case Report.AttemptReport report -> new Report.Failed(report.attempt(), failure);
          default -> null;
        });
  }
}
