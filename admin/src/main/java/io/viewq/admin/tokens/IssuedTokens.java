package io.viewq.admin.tokens;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.joining;

import io.viewq.cluster.config.TomlFile;
import io.viewq.cluster.security.TokenGrant;
import io.viewq.state.access.Revocation;
import io.viewq.storage.disk.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The record of what {@code viewq token} has issued, without the tokens themselves. A stolen device
 * takes its token with it, so only this tells which id to revoke.
 */
public final class IssuedTokens {
  /**
   * Each line has an id, a name, a role, a time and, since 0.4.0, a scope. No name can hold a tab.
   */
  public static final String FILE = "issued.tsv";

  /** Has no tab, so it is no entry. */
  private static final String HEADER = "# version 1\n";

  /**
   * An id and a name, which begin a line or are followed by a role and a time. Earlier releases
   * would append an entry to a line that lacked its end, so it may stand behind anything.
   */
  private static final Pattern ENTRY =
      Pattern.compile(
          "(?:^|(?=.{16}\t[^\t]+\t[^\t]+\t\\d))(?<id>[0-9a-f]{16})\t(?=(?<name>[^\t]+)"
              + "(?:\t[^\t]+\t[^\t]+\tscope=(?<scope>[0-9a-f]{16})\\s*$)?)");

  /** One token of the record. See {@link Revocation#scope}. */
  public record Entry(String id, String name, long scope) {}

  private IssuedTokens() {}

  /** Adds all of the lines or none. Several commands may do so at once. */
  public static void add(Path cluster, List<TokenGrant> grants, int keyFingerprint)
      throws IOException {
    Instant now = Instant.now();
    String lines =
        grants.stream()
            .map(
                grant ->
                    "%s\t%s\t%s\t%s\tscope=%016x\n"
                        .formatted(
                            grant.id(),
                            grant.name(),
                            grant.role(),
                            now,
                            grant.scopeUnder(keyFingerprint)))
            .collect(joining());
    try (FileChannel file = FileChannel.open(cluster.resolve(FILE), CREATE, READ, WRITE)) {
      var _ = file.lock();
      long size = file.size();
      String opening = size == 0 ? HEADER : endsItsLine(file) ? "" : "\n";
      try {
        Channels.newOutputStream(file.position(size)).write((opening + lines).getBytes(UTF_8));
        file.force(false);
        DurableFiles.syncNameOf(cluster.resolve(FILE));
      } catch (IOException e) {
        file.truncate(size);
        throw e;
      }
    }
  }

  public static List<Entry> in(Path cluster) throws IOException {
    return linesIn(cluster).stream()
        .flatMap(line -> ENTRY.matcher(line).results())
        .map(
            entry ->
                new Entry(
                    entry.group("id"),
                    entry.group("name"),
                    HexFormat.fromHexDigitsToLong(
                        Objects.requireNonNullElse(entry.group("scope"), "0"))))
        .toList();
  }

  /** Returns the number of a line that has this name but is no entry, as when it lost its tabs. */
  public static OptionalInt spoiltLineOf(String name, Path cluster) throws IOException {
    List<String> lines = linesIn(cluster);
    return IntStream.rangeClosed(1, lines.size())
        .filter(number -> isSpoilt(lines.get(number - 1), name))
        .findFirst();
  }

  private static boolean isSpoilt(String line, String name) {
    return line.contains(name) && !line.startsWith("#") && !ENTRY.matcher(line).find();
  }

  private static List<String> linesIn(Path cluster) throws IOException {
    Path file = cluster.resolve(FILE);
    return Files.exists(file) ? TomlFile.textOf(file).lines().toList() : List.of();
  }

  private static boolean endsItsLine(FileChannel file) throws IOException {
    ByteBuffer last = ByteBuffer.allocate(1);
    file.read(last, file.size() - 1);
    return last.get(0) == '\n';
  }
}
