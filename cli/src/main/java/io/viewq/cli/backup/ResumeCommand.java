package io.viewq.cli.backup;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.ClusterFinder;
import io.viewq.admin.text.Terminal;
import io.viewq.api.backend.SiteSummary;
import io.viewq.cli.options.ClusterOptions;
import io.viewq.cli.options.NotEmpty;
import io.viewq.cli.text.Output;
import io.viewq.client.AccessException;
import io.viewq.client.Session;
import io.viewq.client.ViewqClient;
import io.viewq.client.ViewqException;
import io.viewq.client.Zone;
import io.viewq.protocol.Limits;
import io.viewq.protocol.ZonePrefix;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.QuarantineInfo;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.Resume;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code viewq resume}. */
@Command(
    name = "resume",
    description = {
      "Lets tasks be given out again after a recovery or a restore. Check the floor first.",
      "Queues that a supervisor has paused stay so."
    })
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class ResumeCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Nodes give it from level 2 on. */
  private static final int CONDITION_REVISION = 2;

  /** And this from level 3 on, below which no group is quarantined. */
  private static final int QUARANTINE_REVISION = 3;

  /** The first two count queues. */
  private record Tally(
      long resumed,
      long leftPaused,
      SortedSet<Integer> groups,
      SortedSet<String> similarZonesLeft,
      SortedSet<Integer> unavailableGroups) {}

  @Parameters(
      converter = NotEmpty.class,
      arity = "0..1",
      paramLabel = "NAME",
      description = "Only this zone or site: NAME, and the zones that begin with NAME and a dash.")
  private String name = "";

  @Option(
      names = "--site",
      converter = NotEmpty.class,
      paramLabel = "SITE",
      description = "Only the zones in that site's groups, whatever their names.")
  private String site = "";

  @Option(
      names = "--old-nodes-stopped",
      description =
          "Your word that the old nodes of the site that you name are stopped. A promoted or replaced site needs it until they are fenced.")
  private boolean areOldNodesStopped;

  @Mixin private ClusterOptions cluster;
  @Mixin private Output output;

  private final SortedSet<Integer> groups = new TreeSet<>();
  private final SortedSet<Integer> partlyResumed = new TreeSet<>();
  private final NavigableSet<Integer> unavailable = new TreeSet<>();
  private final NavigableSet<String> similarZonesLeft = new TreeSet<>();
  private IntPredicate isOfSite = _ -> true;
  private int revision;
  private long resumed;
  private long leftPaused;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<QuarantineInfo> newer;
    try (ViewqClient client = cluster.client()) {
      ClusterMap map = ClusterFinder.mapOf(client);
      revision = map.getRevision();
      if (!site.isEmpty()) {
        isOfSite = groupsOfSite(map)::contains;
      }
      List<QuarantineInfo> checked = quarantines(client);
      if (map.getSitesCount() > 0 && (areOldNodesStopped || !checked.isEmpty())) {
        new OldNodes(
                cluster.reach(output),
                site,
                name,
                checked.stream().map(QuarantineInfo::getGroup).toList())
            .requireStopped(areOldNodesStopped);
      }
      // Also those that only begin with the name, to say that they are left.
      forEachPage(
          client,
          Sought.ALL_QUEUES,
          ZonePrefix.of(name),
          page ->
              takeQueues(
                  client,
                  page.getQueuesList().stream()
                      .filter(it -> isOfSite.test(it.getGroup()))
                      .toList()));
      newer = resume(client, checked);
    } catch (ViewqException e) {
      throw new CommandException(
          e instanceof AccessException ? ExitCode.DENIED : ExitCode.UNAVAILABLE,
          "stopped after %d groups, and is safe to run again: %s"
              .formatted(groups.size(), e.getMessage()));
    }
    output.print(
        new Tally(resumed, leftPaused, groups, similarZonesLeft, unavailable), this::print);
    if (!newer.isEmpty()) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "groups %s were recovered or came back meanwhile, and stay quarantined; check their zones, and run this again"
              .formatted(
                  Terminal.ranges(newer.stream().map(QuarantineInfo::getGroup).sorted().toList())));
    } else if (!unavailable.isEmpty()) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "groups %s are not serving; run this again once they are"
              .formatted(Terminal.ranges(List.copyOf(unavailable))));
    }
    return ExitCode.OK.number();
  }

  private List<Integer> groupsOfSite(ClusterMap map) {
    return SiteSummary.withRemovedIn(map).stream()
        .filter(it -> it.site().equals(site))
        .findFirst()
        .orElseThrow(() -> new CommandException(ExitCode.REFUSED, "there is no site " + site))
        .groups();
  }

  /** A check of wh1 says nothing about the floor of wh10. */
  private ZonePrefix zones() {
    return name.isEmpty() || name.endsWith("-") ? ZonePrefix.of(name) : ZonePrefix.ofSite(name);
  }

  private void print(PrintWriter out) {
    out.printf(
        Locale.ROOT, "Queues resumed: %,d. Left paused, as they were: %,d.%n", resumed, leftPaused);
    if (!similarZonesLeft.isEmpty()) {
      out.printf(
          Locale.ROOT,
          "Zones that only begin with %s were left as they are: %,d, such as %s.%n",
          Terminal.escape(name),
          similarZonesLeft.size(),
          Terminal.escape(similarZonesLeft.first()));
    }
    if (!partlyResumed.isEmpty()) {
      out.printf(
          "Other zones stay quarantined in groups %s.%n",
          Terminal.ranges(List.copyOf(partlyResumed)));
    }
  }

  /**
   * Looks again until none of those eras is left, since a group that is split off meanwhile has its
   * parent's quarantine. Returns those of other eras, which the operator cannot have checked.
   */
  private List<QuarantineInfo> resume(ViewqClient client, List<QuarantineInfo> checked) {
    Set<Long> eras = checked.stream().map(QuarantineInfo::getEra).collect(toSet());
    List<QuarantineInfo> left = checked;
    while (left.stream().anyMatch(it -> eras.contains(it.getEra()))) {
      left.stream().filter(it -> eras.contains(it.getEra())).forEach(it -> resume(client, it));
      left = quarantines(client);
    }
    return left;
  }

  private void resume(ViewqClient client, QuarantineInfo quarantine) {
    Resume request =
        zones()
            .setIn(Resume.newBuilder())
            .setGroup(quarantine.getGroup())
            .setEra(quarantine.getEra())
            .build();
    if (client.resume(request).deadline(TIMEOUT).run().hasQuarantine()) {
      partlyResumed.add(quarantine.getGroup());
    }
    groups.add(quarantine.getGroup());
  }

  private List<QuarantineInfo> quarantines(ViewqClient client) {
    List<QuarantineInfo> all = new ArrayList<>();
    if (revision >= QUARANTINE_REVISION) {
      forEachPage(
          client, Sought.QUARANTINES, zones(), page -> all.addAll(page.getQuarantinesList()));
      all.removeIf(it -> !isOfSite.test(it.getGroup()));
    }
    return all;
  }

  private void forEachPage(
      ViewqClient client, Sought sought, ZonePrefix prefix, Consumer<Found> action) {
    Search.Builder search =
        prefix.setIn(Search.newBuilder()).setSought(sought).setLimit(Limits.TASKS_PER_REQUEST);
    Found page;
    do {
      page = client.search(search.build()).deadline(TIMEOUT).run();
      page.getUnavailableGroupsList().stream().filter(isOfSite::test).forEach(unavailable::add);
      action.accept(page);
      search.setAfter(page.getNext());
    } while (page.hasNext());
  }

  /** Counts them, and unpauses those that a restore by a release before 0.5.0 has paused. */
  private void takeQueues(ViewqClient client, List<QueueInfo> found) {
    List<QueueInfo> queues = found.stream().filter(it -> zones().covers(it.getZone())).toList();
    found.stream()
        .filter(it -> it.getQuarantined() || it.getPausedByRestore())
        .map(QueueInfo::getZone)
        .filter(zone -> !zones().covers(zone))
        .forEach(similarZonesLeft::add);
    for (QueueInfo queue : queues) {
      boolean isPaused = queue.getSettings().getPaused();
      leftPaused += isPaused && !queue.getPausedByRestore() ? 1 : 0;
      resumed += !isPaused && queue.getQuarantined() ? 1 : 0;
    }
    queues.stream()
        .filter(QueueInfo::getPausedByRestore)
        .collect(groupingBy(QueueInfo::getZone))
        .forEach((zone, paused) -> unpause(client.zone(zone), paused));
  }

  private void unpause(Zone zone, List<QueueInfo> queues) {
    Session session = zone.openSession().deadline(TIMEOUT).run();
    for (QueueInfo queue : queues) {
      // The page is seconds old by now, and a supervisor may have paused the queue since.
      QueueInfo present = zone.queue(queue.getQueue()).deadline(TIMEOUT).run();
      if (!present.getPausedByRestore()) {
        leftPaused += present.getSettings().getPaused() ? 1 : 0;
        continue;
      }
      Configure unpause =
          Configure.newBuilder()
              .setQueue(queue.getQueue())
              .setPaused(false)
              .setIfPausedByRestore(revision >= CONDITION_REVISION)
              .build();
      if (session.configure(unpause).deadline(TIMEOUT).run().getPaused()) {
        leftPaused++;
      } else {
        resumed++;
      }
    }
  }
}
