package dev.weir.state.store;

import dev.weir.api.codec.Codec;
import dev.weir.api.internal.ClassCopies;
import dev.weir.api.internal.FixedLayout;
import dev.weir.api.state.ValueState;
import dev.weir.state.memory.AddressAccess;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.Optional;

/** Chooses the implementation of a value state. */
final class ValueStates {
  private static final FixedLayout.Memory MEMORY =
      new FixedLayout.Memory(
          AddressAccess.INSTANCE::createGetter, AddressAccess.INSTANCE::createSetter);

  /** All tasks and attempts share a record's copy, and with it the compiled code. */
  private static final ClassValue<Optional<MethodHandle>> FIXED_CONSTRUCTORS =
      new ClassValue<>() {
        @Override
        protected Optional<MethodHandle> computeValue(Class<?> type) {
          return Optional.ofNullable(FixedLayout.deriveLayout(type, MEMORY))
              .map(
                  layout ->
                      ClassCopies.defineCopy(
                          MethodHandles.lookup(), FixedValueState.class, layout));
        }
      };

  private ValueStates() {}

  static <V> ValueState<V> createState(KeySelection selection, int stateId, Codec<V> codec) {
    StoredValueState<V> general = new StoredValueState<>(selection, stateId, codec);
    Class<?> type =
        codec instanceof FixedLayout.DerivedType<V> derived ? derived.getLayoutClass() : null;
    MethodHandle constructor = type == null ? null : FIXED_CONSTRUCTORS.get(type).orElse(null);
    return constructor == null
        ? general
        : ClassCopies.createInstance(constructor, selection, stateId, general);
  }
}
