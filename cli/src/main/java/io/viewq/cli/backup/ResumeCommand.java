package io.viewq.cli.backup;

import static java.util.stream.Collectors.groupingBy;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.ClusterFinder;
import io.viewq.admin.text.Terminal;
import io.viewq.cli.ClusterOptions;
import io.viewq.cli.NotEmpty;
import io.viewq.cli.text.Output;
import io.viewq.client.AccessException;
import io.viewq.client.Session;
import io.viewq.client.ViewqClient;
import io.viewq.client.ViewqException;
import io.viewq.client.Zone;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.SortedSet;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code viewq resume}. */
@Command(
    name = "resume",
    description =
        "Resumes the queues that a restore paused. Those that were paused before stay so.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class ResumeCommand implements Runnable {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Nodes give it from level 2 on. */
  private static final int CONDITION_REVISION = 2;

  private record Tally(long resumed, long leftPaused, SortedSet<Integer> unavailableGroups) {}

  @Parameters(
      converter = NotEmpty.class,
      arity = "0..1",
      paramLabel = "PREFIX",
      description = "Only the zones whose names begin with this.")
  private String zonePrefix = "";

  @Mixin private ClusterOptions cluster;
  @Mixin private Output output;

  private final SortedSet<Integer> unavailable = new TreeSet<>();
  private boolean hasCondition;
  private long resumed;
  private long leftPaused;

  @Override
  public void run() {
    try (ViewqClient client = cluster.client()) {
      hasCondition = ClusterFinder.mapOf(client).getRevision() >= CONDITION_REVISION;
      resumeAll(client);
    } catch (ViewqException e) {
      throw new CommandException(
          e instanceof AccessException ? ExitCode.DENIED : ExitCode.UNAVAILABLE,
          "stopped after %d queues, and is safe to run again: %s"
              .formatted(resumed, e.getMessage()));
    }
    output.print(
        new Tally(resumed, leftPaused, unavailable),
        out ->
            out.printf(
                Locale.ROOT,
                "Queues resumed: %,d. Left paused, as they were: %,d.%n",
                resumed,
                leftPaused));
    if (!unavailable.isEmpty()) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "groups %s are not serving; run this again once they are"
              .formatted(Terminal.ranges(List.copyOf(unavailable))));
    }
  }

  private void resumeAll(ViewqClient client) {
    Search.Builder search =
        Search.newBuilder()
            .setSought(Sought.ALL_QUEUES)
            .setZonePrefix(zonePrefix)
            .setLimit(Limits.TASKS_PER_REQUEST);
    Found page;
    do {
      page = client.search(search.build()).deadline(TIMEOUT).run();
      unavailable.addAll(page.getUnavailableGroupsList());
      leftPaused +=
          page.getQueuesList().stream()
              .filter(it -> it.getSettings().getPaused() && !it.getPausedByRestore())
              .count();
      page.getQueuesList().stream()
          .filter(QueueInfo::getPausedByRestore)
          .collect(groupingBy(QueueInfo::getZone))
          .forEach((zone, queues) -> resume(client.zone(zone), queues));
      search.setAfter(page.getNext());
    } while (page.hasNext());
  }

  private void resume(Zone zone, List<QueueInfo> queues) {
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
              .setIfPausedByRestore(hasCondition)
              .build();
      if (session.configure(unpause).deadline(TIMEOUT).run().getPaused()) {
        leftPaused++;
      } else {
        resumed++;
      }
    }
  }
}
