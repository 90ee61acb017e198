package io.viewq.admin.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The checksum of each file of a backup, in the format of {@code sha256sum}. */
final class Sums {
  static final String FILE = "SHA256SUMS";

  private static final Pattern LINE = Pattern.compile("(\\p{XDigit}{64})  (.+)");

  private final Path directory;
  private final Map<String, String> byName = new HashMap<>();

  /** A line that cannot be read leaves its file without a checksum, which {@link #check} finds. */
  Sums(Path directory) throws IOException {
    this.directory = directory;
    for (String line : Files.readAllLines(existing(FILE), ISO_8859_1)) {
      Matcher fields = LINE.matcher(line);
      if (fields.matches()) {
        byName.put(fields.group(2), fields.group(1));
      }
    }
  }

  /** Returns the line for a file. */
  static String lineFor(Path directory, String name) throws IOException {
    return sumOf(directory.resolve(name)) + "  " + name;
  }

  /** Returns the path of a file that is as it was written. */
  Path check(String name) throws IOException {
    Path file = existing(name);
    if (!sumOf(file).equals(byName.get(name))) {
      throw new IOException(
          "the backup in %s is damaged: %s does not match %s".formatted(directory, name, FILE));
    }
    return file;
  }

  /** Returns the size of the files that have checksums. */
  long bytes() throws IOException {
    long bytes = 0;
    for (String name : byName.keySet()) {
      bytes += Files.size(existing(name));
    }
    return bytes;
  }

  private Path existing(String name) throws IOException {
    Path file = directory.resolve(name);
    if (Files.notExists(file)) {
      throw new IOException("%s is not a complete backup: it has no %s".formatted(directory, name));
    }
    return file;
  }

  private static String sumOf(Path file) throws IOException {
    try (DigestInputStream in =
        new DigestInputStream(Files.newInputStream(file), MessageDigest.getInstance("SHA-256"))) {
      in.transferTo(OutputStream.nullOutputStream());
      return HexFormat.of().formatHex(in.getMessageDigest().digest());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
