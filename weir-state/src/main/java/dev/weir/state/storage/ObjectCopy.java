package dev.weir.state.storage;

import java.util.function.Supplier;

/** A request to copy {@code source}. Each try takes another of {@code targetNames}. */
public record ObjectCopy(ObjectInfo source, Supplier<String> targetNames) {
  ObjectCopy withPrefix(String prefix) {
    return new ObjectCopy(
        new ObjectInfo(prefix + source.name(), source.byteCount()),
        () -> prefix + targetNames.get());
  }
}
