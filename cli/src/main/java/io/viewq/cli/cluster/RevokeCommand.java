package io.viewq.cli.cluster;

import static io.viewq.admin.CommandException.usage;
import static java.util.stream.Collectors.toMap;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.nodes.MapSpread;
import io.viewq.admin.text.Terminal;
import io.viewq.admin.tokens.IssuedTokens;
import io.viewq.admin.tokens.IssuedTokens.Entry;
import io.viewq.admin.tokens.RevocationEntries;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.MapPage;
import io.viewq.cluster.topology.Proposal;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code viewq revoke}. */
@Command(
    name = "revoke",
    description = "Has every group refuse tokens, on open connections too. It cannot be undone.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class RevokeCommand extends DirectoryCommand {
  /** Its name is null if the token is not on record. */
  private record Token(String id, @Nullable String name) {}

  private record Revoked(long version, List<Token> tokens, List<String> unconfirmed) {
    void print(PrintWriter out) {
      for (Token token : tokens) {
        String whose =
            token.name() == null
                ? "which is not on record here, so check it for a typing mistake"
                : "a token of " + Terminal.escape(token.name());
        out.printf("Revoked %s, %s.%n", token.id(), whose);
      }
      out.printf("That holds from version %d of the map, and every group has it.%n", version);
      if (!unconfirmed.isEmpty()) {
        out.printf(
            "These nodes are down or cut off, and may not have it yet: %s. Until they do, the token can reach their own pages, but no task.%n",
            String.join(", ", unconfirmed));
      }
    }
  }

  @Parameters(paramLabel = "ID", description = "What 'viewq token' printed with the token.")
  private List<String> ids = List.of();

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description =
          "All tokens issued so far to this name, as the directory of --cluster records them.")
  private List<String> names = List.of();

  @Option(names = "--force", description = "Also revoke an id that is not on that record.")
  private boolean force;

  @Override
  void run(DirectoryClient directory) throws IOException, InterruptedException {
    if (ids.isEmpty() && names.isEmpty()) {
      throw usage("give a token's id, or --name");
    }
    if (!ids.stream().allMatch(id -> Terminal.withoutTokens(id).equals(id))) {
      throw usage(
          "that is a token, so nothing was revoked. Give its id, as %s lists it, or --name"
              .formatted(IssuedTokens.FILE));
    }
    Optional<Path> files = cluster.directory();
    List<Entry> issued = files.isPresent() ? IssuedTokens.in(files.get()) : List.of();
    if (files.isPresent()) {
      requireLegible(files.get());
    }
    List<String> all =
        Stream.concat(ids.stream(), names.stream().flatMap(name -> idsOf(name, issued).stream()))
            .distinct()
            .toList();
    Map<String, String> owners =
        issued.stream().collect(toMap(Entry::id, Entry::name, (first, _) -> first));
    if (!force && !owners.isEmpty()) {
      all.forEach(id -> requireOnRecord(id, owners));
    }
    List<String> entries =
        new RevocationEntries(directory.map(0).map(), issued, Instant.now()).forIds(all);
    MapPage made;
    try {
      made = commit(directory, Proposal.of(new MapChange.Revoke(entries)));
    } catch (DirectoryClient.Unconfirmed e) {
      throw new CommandException(ExitCode.UNAVAILABLE, String.valueOf(e.getMessage()));
    }
    updateMaps(made);
    if (files.isEmpty()) {
      output.warn(
          "the directory from init lacks this revocation. Run 'viewq cluster wait --cluster DIR' before you install a host from it");
    }
    long version = made.map().version();
    Revoked revoked =
        new Revoked(
            version,
            all.stream().map(id -> new Token(id, owners.get(id))).toList(),
            MapSpread.nodesWithout(version, reached));
    output.print(revoked, revoked::print);
  }

  /** To pass over a line would leave its token working. */
  private void requireLegible(Path files) throws IOException {
    for (String name : names) {
      OptionalInt line = IssuedTokens.spoiltLineOf(name, files);
      if (line.isPresent()) {
        throw usage(
            "line %d of %s may be a token of '%s', but is not an id and a name with a tab between, so nothing was revoked. Mend that line."
                .formatted(line.getAsInt(), files.resolve(IssuedTokens.FILE), name));
      }
    }
  }

  /** Any id can be revoked, so a typing mistake would leave the stolen token working. */
  private static void requireOnRecord(String id, Map<String, String> owners) {
    if (!owners.containsKey(id)) {
      throw usage(
          "no token in %s has the id '%s', so nothing was revoked. If it is no typing mistake, add --force."
              .formatted(IssuedTokens.FILE, id));
    }
  }

  private static List<String> idsOf(String name, List<Entry> issued) {
    List<String> found =
        issued.stream().filter(entry -> entry.name().equals(name)).map(Entry::id).toList();
    if (found.isEmpty()) {
      throw usage(
          "no token of '%s' is in the %s of --cluster DIR".formatted(name, IssuedTokens.FILE));
    }
    return found;
  }
}
