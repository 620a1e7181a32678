package dev.weir.api.internal.change;

import dev.weir.api.JobHaltedException;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * An aggregate whose addition has an inverse, so that a group stores one total.
 *
 * @param finisher gets the group's key and total
 */
public record InvertibleAggregate<V, A, R>(
    String name,
    Function<? super V, ? extends A> getter,
    Codec<A> inputCodec,
    BinaryOperator<A> adder,
    BinaryOperator<A> subtractor,
    BiFunction<Object, A, R> finisher)
    implements RetractableAggregate<V, A, R> {
  /**
   * The number {@code low + overflowCount * 2^64}. Changes arrive in any order, so a sum may leave
   * the range of a long between two checkpoints.
   */
  record WideSum(long low, long overflowCount) {
    WideSum addSum(WideSum other) {
      long sum = low + other.low;
      long carry = ((low ^ sum) & (other.low ^ sum)) < 0 ? Long.signum(other.low) : 0;
      return new WideSum(sum, overflowCount + other.overflowCount + carry);
    }

    WideSum subtractSum(WideSum other) {
      long difference = low - other.low;
      long borrow = ((low ^ other.low) & (low ^ difference)) < 0 ? Long.signum(other.low) : 0;
      return new WideSum(difference, overflowCount - other.overflowCount - borrow);
    }
  }

  public static <V> RetractableAggregate<V, ?, Long> createSum(
      String name, ToLongFunction<? super V> getter) {
    return new InvertibleAggregate<V, WideSum, Long>(
        name,
        row -> new WideSum(getter.applyAsLong(row), 0),
        Codecs.forCompactRecord(WideSum.class),
        WideSum::addSum,
        WideSum::subtractSum,
        (groupKey, sum) -> {
          if (sum.overflowCount() == 0) return sum.low();
          throw new JobHaltedException(
              "The sum \"%s\" of the group %s is outside the range of a long. Start a job that sums BigDecimal values with declareAggregate."
                  .formatted(name, groupKey));
        });
  }

  @Override
  public Accumulator<A, R> createAccumulator(StateRegistry registry) {
    ValueState<A> state = registry.declareValueState("total:" + name, inputCodec);
    return new Accumulator<>() {
      @Override
      public void addInput(A input) {
        A total = state.getValue();
        state.setValue(total == null ? input : adder.apply(total, input));
      }

      @Override
      public void removeInput(A input) {
        state.setValue(subtractor.apply(Objects.requireNonNull(state.getValue()), input));
      }

      @Override
      public R getResult(Object groupKey) {
        return finisher.apply(groupKey, Objects.requireNonNull(state.getValue()));
      }

      @Override
      public void clearState() {
        state.clearValue();
      }
    };
  }
}
