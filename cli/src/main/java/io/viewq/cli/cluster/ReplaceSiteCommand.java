package io.viewq.cli.cluster;

import static java.util.stream.Collectors.joining;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.nodes.Health;
import io.viewq.admin.text.Terminal;
import io.viewq.cli.options.NotEmpty;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.topology.Fences;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.MapPage;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Placement;
import io.viewq.cluster.topology.Standbys;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code viewq cluster replace-site}. */
@Command(
    name = "replace-site",
    description =
        "Gives a site whose disks are lost new nodes, which 'viewq restore --site' then fills.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class ReplaceSiteCommand extends ArrivalCommands.ArrivalCommand {
  @Parameters(
      index = "0",
      paramLabel = "SITE",
      converter = NotEmpty.class,
      description = "The lost site.")
  private String site;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "All its new nodes. They may have the old ones' addresses.")
  private List<String> nodes;

  @Option(
      names = "--racks",
      split = ",",
      paramLabel = "RACK",
      description = "The rack of each, if the cluster has racks.")
  private List<String> racks = List.of();

  @Mixin private SiteLoss loss;

  private Topology before;
  private Health health;

  @Override
  List<Address> addresses() {
    return nodes.stream().map(Address::parse).toList();
  }

  @Override
  void prepare(DirectoryClient directory) throws IOException, InterruptedException {
    before = MapCommands.newest(directory);
  }

  @Override
  MapChange change() {
    return new MapChange.ReplaceSite(
        site,
        isRepeat() ? List.of() : before.stayingAt(site),
        ArrivalCommands.newcomers(addresses(), racks, site));
  }

  /** The new nodes may have the old ones' addresses, so those alone do not tell. */
  private boolean isRepeat() {
    List<NodeId> present = before.stayingAt(site);
    List<Address> known =
        present.stream().flatMap(it -> before.find(it).stream()).map(Member::address).toList();
    return Set.copyOf(known).equals(Set.copyOf(addresses()))
        && (servesElsewhere()
            ? Fences.of(before, site).stream()
                    .flatMap(it -> it.nodes().stream())
                    .noneMatch(present::contains)
                && areNew(present)
            : before.groups().stream()
                .anyMatch(it -> it.owesEra() && present.containsAll(it.replicas())));
  }

  private boolean servesElsewhere() {
    return before.site(site).filter(it -> !it.place().equals(site)).isPresent();
  }

  /** Whether they have come since the site's promotion, or have yet to start. */
  private boolean areNew(List<NodeId> present) {
    return Fences.keepsOldData(before, site)
        || present.stream()
            .flatMap(it -> before.find(it).stream())
            .anyMatch(it -> it.state() == Member.State.JOINING);
  }

  @Override
  void examine(MapPage plan) throws InterruptedException {
    List<Integer> lost = SiteLoss.reseatedGroups(before, plan.map());
    health = SiteLoss.survey(reached);
    List<Integer> serving =
        health.groups().stream()
            .filter(Health.Group::serves)
            .map(Health.Group::group)
            .filter(lost::contains)
            .toList();
    if (!serving.isEmpty()) {
      throw new CommandException(
          ExitCode.REFUSED,
          "%s still serves groups %s, so nothing was changed. 'viewq cluster replace' changes its nodes with nothing lost. To go back to a backup, stop all of them first"
              .formatted(site, Terminal.ranges(serving)));
    }
  }

  @Override
  void describe(PrintWriter out, Topology plan) {
    if (!isRepeat()) {
      out.printf("%n%s%n", risk(plan));
    }
  }

  private String risk(Topology plan) {
    if (SiteLoss.reseatedGroups(before, plan).isEmpty()) {
      return "No group loses its majority." + MapText.oldDataIn(plan);
    }
    return """
      Groups %s are taken from their nodes for good, with all that no backup or other site holds.
      Make sure first that %s is destroyed or stopped, and not just cut off: it would go on giving
      out tasks until it reached another site. Old nodes that return keep their data, and serve none.\
      """
            .formatted(Terminal.ranges(SiteLoss.reseatedGroups(before, plan)), site)
        + guests()
        + Standbys.of(before, site)
            .map(
                it ->
                    "%nIts standby at %s will follow the new history, and set aside what that lacks. To go on from the standby, run 'viewq standby promote' first."
                        .formatted(it.host()))
            .orElse("");
  }

  /** The directory refuses the change while any of them has a standby. */
  private String guests() {
    return before.sites().stream()
        .filter(it -> it.servesAt().equals(site))
        .map(it -> "%nThey include those of %s, which serves at %s.".formatted(it.name(), site))
        .collect(joining());
  }

  @Override
  void rehearse(DirectoryClient directory, MapPage plan) throws IOException, InterruptedException {
    super.rehearse(directory, plan);
    if (!isRepeat()) {
      loss.accept(site, risk(plan.map()), health, directory, output.progress());
    }
  }

  /** A restore reads from the map in a node's directory which groups to fill. */
  @Override
  void writeDirectories(MapPage made) throws IOException {
    super.writeDirectories(made);
    updateMaps(made);
  }

  @Override
  void printNextSteps(PrintWriter out, MapPage made) {
    if (made.map().groups().stream().noneMatch(Placement::owesEra)) {
      super.printNextSteps(out, made);
      return;
    }
    out.println("Fill each new node and then start it, on its own host:");
    for (Address address : addresses()) {
      out.printf(
          "  viewq restore BACKUP %1$s --site %2$s && viewq node %1$s    # %3$s%n",
          homeOf(made.configAt(address, Optional.empty())), site, address);
    }
    out.printf(
        "Then run 'viewq recover --cluster %s'. Without a backup, add --start-empty.%n", files());
  }
}
