package io.viewq.cli.cluster;

import static java.util.Comparator.comparingLong;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.text.Terminal;
import io.viewq.cli.text.Table;
import io.viewq.client.ViewqClient;
import io.viewq.client.ViewqException;
import io.viewq.cluster.topology.GroupSplit;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.MapPage;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.SplitLineage;
import io.viewq.cluster.topology.Topology;
import io.viewq.protocol.Limits;
import io.viewq.protocol.ZoneChoice;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that give zones a new group, by splitting the one that they are in. */
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class SplitCommands {
  private SplitCommands() {}

  /** {@code viewq zone}. */
  @Command(
      name = "zone",
      description = "Moves zones to groups of their own, or to another site, with no downtime.",
      subcommands = MoveCommand.class)
  public static final class ZoneCommand {}

  /** Where a zone is once all is settled. */
  record Place(String zone, int group, String site, List<String> nodes) {}

  /** What --json prints. */
  record Result(
      long version, boolean changed, boolean settled, List<Integer> groups, List<Place> zones) {}

  abstract static class SplitCommand extends DirectoryCommand {
    @Option(names = "--dry-run", description = "Only show what would move.")
    private boolean dryRun;

    @Option(names = "--no-wait", description = "Return at once. The move goes on by itself.")
    private boolean returnsAtOnce;

    @Option(
        names = "--force",
        description = "Go on without replicas that are down. The zones may then wait longer.")
    private boolean force;

    abstract MapChange change(Topology map);

    /** Returns the zones to list. */
    abstract List<String> zones();

    /** Returns the groups that the change makes, or has made before. */
    abstract List<Integer> groupsIn(Topology map);

    abstract String whyUnchanged(Topology map);

    /** Does what is left once the result has been printed. */
    void afterResult(DirectoryClient directory, Topology map) throws InterruptedException {}

    @Override
    final void run(DirectoryClient directory) throws IOException, InterruptedException {
      Topology before = MapCommands.newest(directory);
      Proposal proposal = new Proposal(change(before), /* dryRun= */ false, force);
      Topology map = directory.propose(proposal.asDryRun()).map();
      boolean isNew = !sitesOfSplits(map).equals(sitesOfSplits(before));
      if (!dryRun) {
        MapPage made = commit(directory, proposal);
        updateFiles(made);
        map = made.map();
        List<GroupSplit> begun = copyingIn(map);
        // Force counts only once a majority has copied.
        while (force && !copyingIn(map).isEmpty()) {
          Thread.sleep(POLL);
          requireNoneCalledOff(begun, directory.map(map.version()).map());
          map = commit(directory, proposal).map();
        }
        if (!returnsAtOnce) {
          map =
              awaitSettled(
                  directory, map.version(), it -> !calledOff(begun, it).isEmpty() || isOver(it));
        }
        requireNoneCalledOff(begun, map);
      }
      Topology last = map;
      boolean wasOver = !isNew && isOver(before);
      Result result =
          new Result(map.version(), isNew && !dryRun, isOver(map), groupsIn(map), placesIn(map));
      output.print(result, out -> print(out, result, wasOver ? whyUnchanged(last) : summary(last)));
      if (!dryRun) {
        afterResult(directory, last);
      }
    }

    private String summary(Topology map) {
      List<Integer> numbers = groupsIn(map);
      String groups = (numbers.size() == 1 ? "group " : "groups ") + Terminal.ranges(numbers);
      if (dryRun) {
        return "The zones would be in %s. Nothing was changed.".formatted(groups);
      }
      return isOver(map) ? "The zones have moved to %s.".formatted(groups) : MapText.progress(map);
    }

    /** Returns their parents. Another split may have taken the place of one by now. */
    private static List<Integer> calledOff(List<GroupSplit> begun, Topology map) {
      return begun.stream()
          .filter(
              split ->
                  map.splitOf(split.child())
                      .filter(it -> it.isCalledOff() || it.version() != split.version())
                      .isPresent())
          .map(GroupSplit::parent)
          .sorted()
          .toList();
    }

    private static void requireNoneCalledOff(List<GroupSplit> begun, Topology map) {
      List<Integer> parents = calledOff(begun, map);
      if (!parents.isEmpty()) {
        throw new CommandException(
            ExitCode.FAILED,
            "the split of group %s was called off, since a disk had no room for its copy. Its zones stay where they were; see 'viewq status', free some space, and run this again"
                .formatted(Terminal.ranges(parents)));
      }
    }

    private List<GroupSplit> copyingIn(Topology map) {
      return groupsIn(map).stream()
          .flatMap(it -> map.splitOf(it).stream())
          .filter(it -> !it.isDecided())
          .toList();
    }

    final boolean isOver(Topology map) {
      return groupsIn(map).stream().map(map::group).allMatch(it -> it.founded() && it.hasArrived());
    }

    final List<Place> placesIn(Topology map) {
      ZoneTable table = map.zones();
      return zones().stream()
          .distinct()
          .map(zone -> placeOf(zone, table.groupOf(zone), map))
          .toList();
    }

    private static Place placeOf(String zone, int present, Topology map) {
      int group =
          map.splitsUnderWay().stream()
              .filter(split -> split.parent() == present && split.choice().has(zone))
              .map(GroupSplit::child)
              .findFirst()
              .orElse(present);
      return new Place(
          zone,
          group,
          map.siteOf(group),
          map.group(group).target().stream().map(Object::toString).toList());
    }

    private static List<String> sitesOfSplits(Topology map) {
      return map.splits().stream().filter(it -> !it.isCalledOff()).map(GroupSplit::site).toList();
    }

    private static void print(PrintWriter out, Result result, String summary) {
      if (!result.zones().isEmpty()) {
        Table table = new Table("ZONE", "GROUP", "SITE", "NODES");
        result
            .zones()
            .forEach(
                it -> table.row(it.zone(), it.group(), it.site(), String.join(", ", it.nodes())));
        table.withoutEmpty("SITE").print(out);
        out.println();
      }
      out.println(summary);
    }
  }

  @Command(
      name = "move",
      description =
          "Gives zones a new group while they serve. Zones from different groups get different ones.")
  static final class MoveCommand extends SplitCommand {
    @Parameters(paramLabel = "ZONE", arity = "1..*", description = "A zone's whole name.")
    private List<String> zones;

    @Option(
        names = "--site",
        paramLabel = "NAME",
        description = "The site for the new group. Default: where the zones are.")
    private Optional<String> site;

    @Override
    MapChange change(Topology map) {
      if (site.filter(String::isEmpty).isPresent()) {
        throw new CommandException(ExitCode.USAGE, "--site is empty; name a site, or leave it out");
      }
      return new MapChange.MoveZones(zones, site.orElse(""));
    }

    @Override
    List<String> zones() {
      return zones;
    }

    @Override
    List<Integer> groupsIn(Topology map) {
      return placesIn(map).stream().map(Place::group).distinct().sorted().toList();
    }

    @Override
    String whyUnchanged(Topology map) {
      return "That has been done before. Nothing was changed.";
    }
  }

  @Command(name = "split", description = "Gives about half of a group's zones a new group.")
  static final class HalveCommand extends SplitCommand {
    private static final int SALTS_TRIED = 100;

    /** With more zones than these pages list, any hash halves them well enough. */
    private static final int MOST_PAGES = 20;

    private static final Duration PATIENCE = Duration.ofSeconds(10);

    @Parameters(paramLabel = "GROUP", description = "Its number, as 'viewq status' lists it.")
    private int group;

    @Option(
        names = "--again",
        description =
            "Split a group that has been split before. Without it, a repeat changes nothing.")
    private boolean again;

    private List<String> zones = List.of();
    private int earlier;

    /** A group may have few zones, so this picks a hash that divides those in use evenly. */
    @Override
    MapChange change(Topology map) {
      zones = map.zones().hasGroup(group) ? zonesInUse(map.zones()) : List.of();
      List<GroupSplit> halvings = SplitLineage.of(map, group).halvings();
      earlier = Math.max(0, halvings.size() - 1);
      if (again && !halvings.isEmpty() && halvings.getLast().unacknowledged()) {
        output.warn(
            "the last 'cluster split %d --again' did not finish, so this completes that split, and begins no other"
                .formatted(group));
      } else if (again && isOver(map)) {
        earlier = halvings.size();
      } else if (again) {
        output.warn(
            "group %d, from the last split, is still on its way, so no further split is begun"
                .formatted(halvings.getLast().child()));
      }
      int first = 1 + map.splits().stream().mapToInt(GroupSplit::salt).max().orElse(0) % (1 << 30);
      int salt =
          IntStream.range(first, first + SALTS_TRIED)
              .boxed()
              .min(comparingLong(this::unevenness))
              .orElseThrow();
      boolean acknowledges = again && map.level() >= GroupSplit.ACKNOWLEDGING_LEVEL;
      return new MapChange.Halve(group, earlier, salt, acknowledges);
    }

    /** Not sooner, since a run that has printed nothing must be safe to repeat. */
    @Override
    void afterResult(DirectoryClient directory, Topology map) throws InterruptedException {
      int child = groupsIn(map).getFirst();
      if (again && map.splitOf(child).orElseThrow().unacknowledged()) {
        try {
          var _ = directory.propose(Proposal.of(new MapChange.Acknowledge(child)));
        } catch (IOException e) {
          output.warn(
              "the directory has not heard that this has finished (%s), so the next --again may only repeat this result"
                  .formatted(e.getMessage()));
        }
      }
    }

    private long unevenness(int salt) {
      return Math.abs(
          2 * zones.stream().filter(new ZoneChoice(List.of(), salt)::has).count() - zones.size());
    }

    private List<String> zonesInUse(ZoneTable table) {
      Set<String> found = new TreeSet<>();
      // A search's cursor begins with the number of its group.
      Search.Builder search =
          Search.newBuilder()
              .setSought(Sought.ALL_QUEUES)
              .setLimit(Limits.TASKS_PER_REQUEST)
              .setAfter(Integer.toString(group));
      try (ViewqClient client = cluster.client()) {
        for (int pages = 0;
            pages < MOST_PAGES && search.getAfter().matches(group + "(\\D.*)?");
            pages++) {
          Found page = client.search(search.build()).deadline(PATIENCE).run();
          if (page.getUnavailableGroupsList().contains(group)) {
            throw new CommandException(
                ExitCode.REFUSED, "group %d is not serving; see 'viewq status'".formatted(group));
          }
          page.getQueuesList().stream().map(QueueInfo::getZone).forEach(found::add);
          search.setAfter(page.getNext());
        }
      } catch (ViewqException e) {
        throw new CommandException(
            ExitCode.UNAVAILABLE, "cannot list the group's zones: " + e.getMessage());
      }
      return found.stream().filter(zone -> table.groupOf(zone) == group).toList();
    }

    @Override
    List<String> zones() {
      return zones;
    }

    @Override
    List<Integer> groupsIn(Topology map) {
      return SplitLineage.of(map, group).halvings().stream()
          .skip(earlier)
          .limit(1)
          .map(GroupSplit::child)
          .toList();
    }

    @Override
    String whyUnchanged(Topology map) {
      return "Group %d has given half of its zones to group %d before. Nothing was changed; give --again to split it once more."
          .formatted(group, groupsIn(map).getFirst());
    }
  }
}
