import dev.weir.api.*;
import dev.weir.api.source.*;

/** Writes the signed amount of each charge and refund, and the invalid records. */
public final class PaymentJob implements Job {
  sealed interface Payment permits Charge, Refund {}

  record Charge(long id, long cents) implements Payment {}

  record Refund(long id, long cents, long chargeId) implements Payment {}

  record Entry(long id, long cents) {}

  @Override
  public String getName() {
    return "payments";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    InputFormat<Payment> format = InputFormat.forSealedInterface(Payment.class);
    SourceStream<Payment> payments = pipeline.readSource("input", Connectors.createSource(arguments, "input", format));
    payments.getInvalidRecords().writeAppends("invalid", InvalidRecord.class);
    payments
        .mapRecords(payment -> switch (payment) {
          case Charge charge -> new Entry(charge.id(), charge.cents());
          case Refund refund -> new Entry(refund.id(), -refund.cents());
        })
        .writeAppends("entries", Entry.class);
    return pipeline;
  }
}
