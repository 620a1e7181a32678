package dev.weir.api.internal;

import dev.weir.api.ConfigurationException;
import dev.weir.api.FieldName;
import java.lang.annotation.Annotation;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Constructor;
import java.lang.reflect.InaccessibleObjectException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Finds the components, accessors and canonical constructor of a record of any visibility. */
public final class RecordReflection {
  private RecordReflection() {}

  public static List<RecordComponent> listComponents(Class<?> type) {
    if (!type.isRecord()) throw new ConfigurationException(type.getName() + " is not a record");
    return List.of(type.getRecordComponents());
  }

  public static MethodHandle findAccessor(RecordComponent component) {
    try {
      Method accessor = component.getAccessor();
      accessor.setAccessible(true);
      return MethodHandles.lookup().unreflect(accessor);
    } catch (IllegalAccessException | InaccessibleObjectException exception) {
      throw createAccessFailure(component.getDeclaringRecord(), exception);
    }
  }

  /** Returns the canonical constructor, with {@code ignoredTypes} appended to its parameters. */
  public static MethodHandle findConstructor(Class<?> type, Class<?>... ignoredTypes) {
    try {
      Constructor<?> constructor =
          type.getDeclaredConstructor(
              listComponents(type).stream().map(RecordComponent::getType).toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      return MethodHandles.dropArguments(
          MethodHandles.lookup().unreflectConstructor(constructor).asFixedArity(),
          constructor.getParameterCount(),
          ignoredTypes);
    } catch (IllegalArgumentException exception) { // The JVM limits a method handle's parameters.
      throw new ConfigurationException(
          "The record %s has more than 252 components, where a long or double counts twice. Move some into a nested record."
              .formatted(type.getName()),
          exception);
    } catch (ReflectiveOperationException | InaccessibleObjectException exception) {
      throw createAccessFailure(type, exception);
    }
  }

  /** Returns the only method {@code name} of {@code owner}, to which {@code lookup} has access. */
  public static MethodHandle findMethod(MethodHandles.Lookup lookup, Class<?> owner, String name) {
    Method method =
        Arrays.stream(owner.getDeclaredMethods())
            .filter(candidate -> candidate.getName().equals(name))
            .findFirst()
            .orElseThrow();
    try {
      return lookup.unreflect(method);
    } catch (IllegalAccessException exception) {
      throw new LinkageError("Cannot access %s.%s".formatted(owner.getName(), name), exception);
    }
  }

  /** Returns whether {@code component} has a runtime annotation named {@code Nullable}. */
  public static boolean isNullable(RecordComponent component) {
    return isNullable(component.getAnnotatedType()) || isNullable(component.getAccessor());
  }

  /** Returns whether {@code element} has a runtime annotation named {@code Nullable}. */
  public static boolean isNullable(AnnotatedElement element) {
    return Arrays.stream(element.getAnnotations())
        .map(Annotation::annotationType)
        .anyMatch(annotationType -> annotationType.getSimpleName().equals("Nullable"));
  }

  /**
   * Returns the {@link FieldName}, or else the name in snake case: {@code pageURLHash} becomes
   * {@code page_url_hash}.
   */
  public static String formatFieldName(RecordComponent component) {
    FieldName declared = component.getAnnotation(FieldName.class);
    if (declared != null && declared.value().isBlank())
      throw new ConfigurationException(describeComponent(component) + " has a blank @FieldName");
    if (declared != null) return declared.value();
    return component
        .getName()
        .replaceAll("(?<=[\\p{Ll}\\d])(?=\\p{Lu})|(?<=\\p{Lu})(?=\\p{Lu}\\p{Ll})", "_")
        .toLowerCase(Locale.ROOT);
  }

  /** Returns each component's {@link #formatFieldName}, and refuses names that repeat. */
  public static List<String> listFieldNames(Class<?> type) {
    List<String> names =
        listComponents(type).stream().map(RecordReflection::formatFieldName).toList();
    if (names.stream().distinct().count() != names.size())
      throw new ConfigurationException("Field names repeat in " + names);
    return names;
  }

  /** Returns a name such as {@code Order.amount}, for messages. */
  public static String describeComponent(RecordComponent component) {
    return component.getDeclaringRecord().getSimpleName() + "." + component.getName();
  }

  /** Rethrows what a handle threw. Accessors and canonical constructors throw nothing checked. */
  public static RuntimeException propagateThrowable(Throwable thrown) {
    if (thrown instanceof Error error) throw error;
    if (thrown instanceof RuntimeException exception) throw exception;
    throw new IllegalStateException(thrown);
  }

  private static ConfigurationException createAccessFailure(Class<?> type, Exception cause) {
    return new ConfigurationException(
        "Cannot access the record %s; its module must open its package".formatted(type.getName()),
        cause);
  }
}
