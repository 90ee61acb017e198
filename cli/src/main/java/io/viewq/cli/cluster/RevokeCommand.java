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
import io.viewq.admin.tokens.NameRevocation;
import io.viewq.admin.tokens.RevocationEntries;
import io.viewq.cli.options.NotEmpty;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.MapPage;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.Topology;
import io.viewq.state.access.Revocation;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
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

  private record Revoked(
      long version, List<Token> tokens, List<String> names, List<String> unconfirmed) {
    void print(PrintWriter out) {
      for (Token token : tokens) {
        String whose =
            token.name() == null
                ? "which is not on record here, so check it for a typing mistake"
                : "a token of " + Terminal.escape(token.name());
        out.printf("Revoked %s, %s.%n", token.id(), whose);
      }
      for (String name : names) {
        out.printf(
            "Revoked all tokens of %s so far, wherever they were issued.%n", Terminal.escape(name));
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
      converter = NotEmpty.class,
      paramLabel = "NAME",
      description = "All tokens issued so far to this name, from any copy of the directory.")
  private List<String> names = List.of();

  @Option(names = "--force", description = "Also revoke an id or a name that issued.tsv lacks.")
  private boolean force;

  @Override
  void run(DirectoryClient directory) throws IOException, InterruptedException {
    if (ids.isEmpty() && names.isEmpty()) {
      throw usage("give a token's id, or --name");
    }
    if (!Stream.concat(ids.stream(), names.stream())
        .allMatch(id -> Terminal.withoutTokens(id).equals(id))) {
      throw usage(
          "that is a token, so nothing was revoked. Give its id, as %s lists it, or --name"
              .formatted(IssuedTokens.FILE));
    }
    Optional<Path> files = cluster.directory();
    List<Entry> issued = files.isPresent() ? IssuedTokens.in(files.get()) : List.of();
    if (files.isPresent()) {
      requireLegible(files.get());
    }
    // A name's tokens on record go by their ids too, which needs neither a clock nor level 3.
    Set<String> named = Set.copyOf(names);
    List<String> all =
        Stream.concat(
                ids.stream(),
                issued.stream().filter(it -> named.contains(it.name())).map(Entry::id))
            .distinct()
            .toList();
    Map<String, String> owners =
        issued.stream().collect(toMap(Entry::id, Entry::name, (first, _) -> first));
    if (!force) {
      ids.stream().filter(_ -> !owners.isEmpty()).forEach(id -> requireOnRecord(id, owners));
      requireNamesOnRecord(Set.copyOf(owners.values()));
    }
    Topology map = directory.map(0).map();
    NameRevocation ofNames = NameRevocation.of(names.stream().distinct().toList(), reached, map);
    List<String> entries =
        new ArrayList<>(new RevocationEntries(map, issued, Instant.now()).forIds(all));
    entries.addAll(ofNames.entries());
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
    List<String> unconfirmed = MapSpread.nodesWithout(version, reached);
    if (!names.isEmpty()) {
      awaitLastSecond(ofNames);
      warnOfNodesThatGoByIds(made.map(), ofNames, unconfirmed);
    }
    Revoked revoked =
        new Revoked(
            version,
            all.stream().map(id -> new Token(id, owners.get(id))).toList(),
            ofNames.names(),
            unconfirmed);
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

  private void requireNamesOnRecord(Set<String> recorded) {
    for (String name : names) {
      if (!recorded.contains(name)) {
        throw usage(
            "no token of '%s' is in the %s of --cluster DIR, so nothing was revoked. If it was issued from another copy, add --force."
                .formatted(name, IssuedTokens.FILE));
      }
    }
  }

  private void awaitLastSecond(NameRevocation ofNames) throws InterruptedException {
    if (!ofNames.awaitLastSecond()) {
      output.warn(
          "some clock is ahead of this one, so tokens dated up to %s are revoked. Before you issue a replacement from another directory, run 'viewq cluster wait --cluster DIR' there"
              .formatted(Instant.ofEpochSecond(ofNames.lastSecond())));
    }
  }

  /** Below level 3 only nodes refuse a name, and groups do not. */
  private void warnOfNodesThatGoByIds(
      Topology map, NameRevocation ofNames, List<String> unconfirmed) {
    List<String> nodes =
        Stream.concat(ofNames.earlierNodes().stream(), unconfirmed.stream()).distinct().toList();
    if (map.level() < Revocation.NAMES_LEVEL && !nodes.isEmpty()) {
      output.warn(
          "until 'viewq cluster upgrade', tokens that %s lacks may get in at the nodes that run 0.4.0 or have missed this: %s"
              .formatted(IssuedTokens.FILE, String.join(", ", nodes)));
    }
  }
}
