package io.viewq.cli;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.util.stream.Collectors.joining;

import io.viewq.server.config.TomlFile;
import io.viewq.server.security.Grant;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;

/**
 * The record of what {@code viewq token} has issued, without the tokens themselves. A stolen device
 * takes its token with it, so only this tells which id to revoke.
 */
public final class IssuedTokens {
  /** Each line has an id, a name, a role and a time. No name can hold a tab. */
  public static final String FILE = "issued.tsv";

  /** Has no tab, so it is no entry. */
  private static final String HEADER = "# version 1\n";

  /** One line of the record. */
  public record Entry(String id, String name) {}

  private IssuedTokens() {}

  static void add(Path cluster, List<Grant> grants) throws IOException {
    Instant now = Instant.now();
    String lines =
        grants.stream()
            .map(grant -> "%s\t%s\t%s\t%s\n".formatted(grant.id(), grant.name(), grant.role(), now))
            .collect(joining());
    Path file = cluster.resolve(FILE);
    Files.writeString(file, Files.exists(file) ? lines : HEADER + lines, CREATE, APPEND, DSYNC);
  }

  public static List<Entry> in(Path cluster) throws IOException {
    Path file = cluster.resolve(FILE);
    if (!Files.exists(file)) {
      return List.of();
    }
    return TomlFile.textOf(file)
        .lines()
        .map(line -> line.split("\t", -1))
        .filter(cells -> cells.length > 1)
        .map(cells -> new Entry(cells[0], cells[1]))
        .toList();
  }
}
