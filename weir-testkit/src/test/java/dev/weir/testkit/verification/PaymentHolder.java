package dev.weir.testkit.verification;

import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.BinaryOutput;
import dev.weir.api.codec.Codec;

/**
 * A shuffled record that its codec overwrites. If the engine reuses one that still waits for state,
 * the {@link LedgerJob} gives wrong rows.
 */
final class PaymentHolder {
  Payment payment;

  PaymentHolder(Payment payment) {
    this.payment = payment;
  }

  static Codec<PaymentHolder> createCodec(Codec<Payment> paymentCodec) {
    return new Codec<>() {
      @Override
      public void writeValue(PaymentHolder holder, BinaryOutput output) {
        paymentCodec.writeValue(holder.payment, output);
      }

      @Override
      public PaymentHolder readValue(BinaryInput input) {
        return new PaymentHolder(paymentCodec.readValue(input));
      }

      @Override
      public PaymentHolder readValue(BinaryInput input, PaymentHolder previous) {
        previous.payment = paymentCodec.readValue(input);
        return previous;
      }

      @Override
      public String getSchema() {
        return paymentCodec.getSchema();
      }
    };
  }
}
