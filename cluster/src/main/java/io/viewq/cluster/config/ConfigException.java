package io.viewq.cluster.config;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.util.Objects;
import java.util.stream.Stream;

/** A mistake in a setting. The message is meant for the operator, and says all there is to say. */
public final class ConfigException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public ConfigException(String message) {
    super(message);
  }

  public ConfigException(String message, Throwable cause) {
    super(message, cause);
  }

  /**
   * Whether the cause may go away without an operator, so that it is worth trying again. A clock
   * may yet be set, a certificate renewed by a tool, a link's target mounted, or a disk come back.
   */
  public boolean mayPass() {
    return switch (getCause()) {
      case CertificateNotYetValidException _, CertificateExpiredException _ -> true;
      case AccessDeniedException _, CharacterCodingException _ -> false;
      case NoSuchFileException e -> pathsTo(e).anyMatch(ConfigException::isBrokenLink);
      case FileSystemException e -> pathsTo(e).skip(1).noneMatch(Files::isRegularFile);
      case IOException _ -> true;
      case null, default -> false;
    };
  }

  /** Returns the file that could not be opened, and then each directory above it. */
  private static Stream<Path> pathsTo(FileSystemException failure) {
    Path file = Path.of(Objects.requireNonNullElse(failure.getFile(), ""));
    return Stream.iterate(file, Objects::nonNull, Path::getParent);
  }

  private static boolean isBrokenLink(Path path) {
    return Files.isSymbolicLink(path) && !Files.exists(path);
  }
}
