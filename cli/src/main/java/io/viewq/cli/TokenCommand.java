package io.viewq.cli;

import static io.viewq.admin.CommandException.usage;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.text.Terminal;
import io.viewq.admin.tokens.FiledCluster;
import io.viewq.admin.tokens.IssuedTokens;
import io.viewq.cli.options.NotEmpty;
import io.viewq.cluster.security.Role;
import io.viewq.cluster.security.SecretFiles;
import io.viewq.cluster.security.TokenGrant;
import io.viewq.cluster.security.TokenIssuer;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code viewq token}. */
@Command(
    name = "token",
    description = "Issues tokens for a secure cluster, which need not be running.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class TokenCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "DIR", description = "The directory from init, with its keys.")
  private Path directory;

  @Option(
      names = "--role",
      required = true,
      paramLabel = "ROLE",
      description =
          "device, producer, supervisor, admin or read-only. Repeat it for the rights of several.")
  private Set<Role> roles;

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description =
          "Whose it is. The bearer may act as the worker NAME, and as NAME/anything."
              + " Repeat it to get a token for each, one a line.")
  private List<String> names;

  @Option(
      names = "--zones",
      converter = NotEmpty.class,
      paramLabel = "PREFIX",
      description = "Only for the zones whose names begin with PREFIX.")
  private Optional<String> zonePrefix;

  @Option(
      names = "--site",
      converter = NotEmpty.class,
      paramLabel = "SITE",
      description = "Only for the zones of this site.")
  private Optional<String> site;

  @Option(
      names = "--all-zones",
      description = "For every zone, which is the default only in a cluster without sites.")
  private boolean isForAllZones;

  @Option(
      names = "--queues",
      paramLabel = "NAME,PREFIX*",
      description =
          "It may claim only from these queues (default: all). {worker} stands for its own name.")
  private List<String> queueLists = new ArrayList<>();

  @Option(
      names = "--expires",
      paramLabel = "DURATION",
      description = "How long it is good for, such as 720h (default: for ever).")
  private Optional<Duration> lifetime;

  @Option(
      names = "--out",
      paramLabel = "FILE",
      description = "Write to a new file that only you can read, instead of printing.")
  private Optional<Path> file;

  @Override
  public Integer call() throws IOException {
    TokenIssuer issuer = TokenIssuer.of(directory);
    FiledCluster cluster =
        FiledCluster.in(
            directory, warning -> Terminal.complain(spec.commandLine().getErr(), warning));
    requireChoiceOfZones(cluster);
    if (file.filter(it -> Files.exists(it, LinkOption.NOFOLLOW_LINKS)).isPresent()) {
      throw isTaken(file.get()); // Before the tokens are listed as issued.
    }
    List<TokenGrant> grants = names.stream().map(name -> grantFor(name, cluster)).toList();
    String tokens =
        grants.parallelStream().map(issuer::issue).collect(Collectors.joining("\n", "", "\n"));
    // First, so that no token exists without its line.
    IssuedTokens.add(directory, grants, issuer.keyFingerprint());
    if (file.isPresent()) {
      write(file.get(), tokens);
    } else {
      spec.commandLine().getOut().print(tokens);
      if (spec.commandLine().getOut().checkError()) {
        throw new CommandException(
            ExitCode.FAILED, "the tokens could not be written to the output; issue new ones");
      }
    }
    for (TokenGrant grant : grants) {
      spec.commandLine()
          .getErr()
          .println(
              Terminal.escape(
                  "Issued token %s to %s %s.".formatted(grant.id(), grant.role(), grant.name())));
    }
    return ExitCode.OK.number();
  }

  /** With sites, a token that works everywhere must be meant, since one device would expose all. */
  private void requireChoiceOfZones(FiledCluster cluster) {
    long choices =
        Stream.of(site.isPresent(), zonePrefix.isPresent(), isForAllZones).filter(it -> it).count();
    if (choices > 1) {
      throw usage("give only one of --site, --zones and --all-zones");
    }
    if (choices == 0 && !cluster.sites().isEmpty()) {
      throw usage(
          "this cluster has sites, so say where the token works: --site (such as %s), --zones PREFIX or --all-zones"
              .formatted(cluster.sites().getFirst()));
    }
  }

  private TokenGrant grantFor(String name, FiledCluster cluster) {
    // Empty entries are kept, to be refused: a list of none but those must not pass for all queues.
    List<String> queues =
        queueLists.stream()
            .flatMap(list -> Stream.of(list.split(",", -1)))
            .map(String::strip)
            .toList();
    TokenGrant anywhere = cluster.date(TokenGrant.of(roles, name)).claimingFrom(queues);
    TokenGrant grant =
        site.isPresent()
            ? cluster.limitToSite(anywhere, site.get())
            : anywhere.inZones(zonePrefix.orElse(""));
    return lifetime.map(Instant.now()::plus).map(grant::until).orElse(grant);
  }

  private static void write(Path file, String tokens) throws IOException {
    try {
      SecretFiles.write(file, tokens);
    } catch (FileAlreadyExistsException _) {
      throw isTaken(file);
    }
  }

  private static CommandException isTaken(Path file) {
    return usage(file + " exists; choose another, or remove it");
  }
}
