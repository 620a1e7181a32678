package dev.weir.api.internal;

import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.TwoInputFunction;

/** A keyed function that forwards its callbacks to a job's function. */
public interface FunctionWrapper {
  /** Returns the {@link KeyedFunction} or {@link TwoInputFunction} that gets the callbacks. */
  Object getDelegate();

  /** Returns whether the job's own function overrides {@link KeyedFunction#processSavedKey}. */
  static boolean processesSavedKeys(Object function) {
    return overridesCallback(function, "processSavedKey");
  }

  /** Returns whether the job's own function overrides {@code name(KeyedContext)}. */
  static boolean overridesCallback(Object function, String name) {
    if (function instanceof FunctionWrapper wrapper)
      return overridesCallback(wrapper.getDelegate(), name);
    try {
      Class<?> owner = function.getClass().getMethod(name, KeyedContext.class).getDeclaringClass();
      return owner != KeyedFunction.class && owner != TwoInputFunction.class;
    } catch (NoSuchMethodException exception) {
      throw new IllegalArgumentException(function + " is not a keyed function", exception);
    } catch (LinkageError _) {
      return true; // Another method names an absent class.
    }
  }
}
