package dev.weir.connectors.file;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.Objects;

/** Describes file system exceptions, some of which have only a path as their message. */
final class FileErrors {
  private FileErrors() {}

  static String describeCause(IOException cause) {
    return switch (cause) {
      case NoSuchFileException _ -> "no such file or directory";
      case AccessDeniedException _ -> "permission denied";
      case NotDirectoryException _ -> cause.getMessage() + " is not a directory";
      case FileAlreadyExistsException _ -> cause.getMessage() + " already exists";
      default -> Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    };
  }
}
