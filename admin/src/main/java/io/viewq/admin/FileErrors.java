package io.viewq.admin;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;

/** Puts into words the failures of which Java's message gives only the path. */
public final class FileErrors {
  private FileErrors() {}

  /** Describes a failure to make or use a directory. */
  public static String describe(IOException failure) {
    return failure.getMessage()
        + switch (failure) {
          case AccessDeniedException _ -> ": permission denied";
          case FileAlreadyExistsException _ -> " is not a directory";
          case NoSuchFileException _ -> " does not exist";
          default -> "";
        };
  }
}
