package dev.weir.state.memory;

import static java.lang.invoke.MethodType.methodType;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AddressAccessTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsAtUnalignedAddressWhatTheOtherAccessWrote(boolean writesWithUnsafe) throws Throwable {
    AddressAccess writer = new AddressAccess(writesWithUnsafe);
    AddressAccess reader = new AddressAccess(!writesWithUnsafe);
    try (Arena arena = Arena.ofConfined()) {
      long address = arena.allocate(2 * Long.BYTES, Long.BYTES).address() + 1;
      for (Object value : List.<Object>of(true, (byte) -2, (short) -3, -4, -5L << 40, 6.5f, 7.5)) {
        Class<?> primitive = methodType(value.getClass()).unwrap().returnType();
        writer.createSetter(primitive).invokeWithArguments(address, value);
        assertThat(reader.createGetter(primitive).invokeWithArguments(address)).isEqualTo(value);
      }
    }
  }
}
