package io.viewq.cli.cluster;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.nodes.Nodes;
import io.viewq.admin.nodes.OldGroup;
import io.viewq.admin.text.Terminal;
import io.viewq.cli.cluster.GapConflicts.Conflict;
import io.viewq.cli.options.NotEmpty;
import io.viewq.client.ViewqClient;
import io.viewq.cluster.topology.Fence;
import io.viewq.cluster.topology.Topology;
import io.viewq.protocol.wire.QueueInfo;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code viewq standby gap}. It prints each event as it comes, so a long gap takes no memory. */
@Command(
    name = "gap",
    description = "Lists what a promoted site's old nodes did that its standby did not have.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class GapCommand extends DirectoryCommand {
  /**
   * The last line that {@code --json} prints.
   *
   * @param doubts why the list may lack something
   */
  private record Summary(
      @JsonUnwrapped KeptPositions kept,
      long events,
      long maybe,
      long completed,
      long stopped,
      long held,
      long missing,
      long changed,
      long finished,
      long ended,
      long settings,
      long replied,
      List<String> files,
      List<String> doubts) {}

  @Parameters(paramLabel = "SITE", converter = NotEmpty.class, description = "The promoted site.")
  private String site;

  @Option(
      names = "--export",
      paramLabel = "DIR",
      converter = NotEmpty.class,
      description = "Write the tasks that only the old nodes have, for 'viewq import'.")
  private Optional<String> exportTo;

  @Option(names = "--dry-run", description = "Write no files.")
  private boolean dryRun;

  @Override
  void run(DirectoryClient directory) throws IOException, InterruptedException {
    Optional<GapExport> export = exportTo.map(Path::of).map(GapExport::new).filter(_ -> !dryRun);
    Topology map = MapCommands.newest(directory);
    requireFinishedPromotion(map);
    reached.requireNoTunnel("It must ask the site's old nodes");
    Summary summary;
    boolean isEmpty;
    try (ViewqClient client = cluster.client();
        Nodes nodes = Nodes.of(reached);
        var _ = export.orElse(null)) {
      List<QueueInfo> queues = SiteQueues.of(client, map, site).queues();
      KeptPositions kept = KeptPositions.of(map, site, queues);
      output.printWords(
          out -> {
            kept.print(out);
            out.println();
          });
      GapList list =
          new GapList(
              client,
              output,
              export,
              /* mayHaveForgotten= */ queues.isEmpty()
                  || !queues.stream().allMatch(QueueInfo::getQuarantined));
      List<OldGroup> groups = OldGroup.allOf(KeptPositions.fencesIn(map, site), map, nodes);
      for (OldGroup group : groups) {
        group.read(list);
      }
      OldGroup.readCapacities(groups, map, list);
      for (QueueInfo queue : queues) {
        OldGroup.withTasksRead(groups, map, queue.getGroup())
            .ifPresent(it -> list.listEnded(queue, it));
      }
      isEmpty = list.isEmpty();
      List<Path> files = export.isPresent() ? export.get().finish() : List.of();
      summary =
          new Summary(
              kept,
              list.events(),
              list.unsure(),
              list.count(Conflict.COMPLETED),
              list.count(Conflict.STOPPED),
              list.count(Conflict.HELD),
              list.count(Conflict.MISSING),
              list.count(Conflict.CHANGED),
              list.count(Conflict.FINISHED),
              list.count(Conflict.ENDED),
              list.count(Conflict.SETTINGS),
              list.count(Conflict.REPLIED),
              files.stream().map(Path::toString).toList(),
              OldGroup.doubtsAbout(groups, map));
    }
    output.print(summary, out -> print(summary, isEmpty, out));
    if (!summary.doubts().isEmpty()) {
      throw new CommandException(
          ExitCode.UNAVAILABLE, "more may be missing: " + String.join("; ", summary.doubts()));
    }
  }

  private void requireFinishedPromotion(Topology map) {
    StandbyCommands.requireSite(map, site);
    List<Fence.Group> groups = KeptPositions.groupsIn(map, site);
    if (groups.isEmpty()) {
      throw new CommandException(
          ExitCode.REFUSED,
          "%s has not been promoted, or its old data has been discarded".formatted(site));
    } else if (groups.stream().anyMatch(it -> it.keptTo() == Fence.UNKNOWN)) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "the promotion of %s is unfinished; run 'viewq standby promote %1$s --to %s' again"
              .formatted(site, map.site(site).orElseThrow().place()));
    }
  }

  private void print(Summary summary, boolean isEmpty, PrintWriter out) {
    if (isEmpty) {
      out.println(
          summary.doubts().isEmpty()
              ? "The old nodes changed no task after those positions."
              : "No later event was found.");
      return;
    }
    out.printf(
        """

        Events after those positions: %d. Marked 'maybe', which no client may have been told of: %d.
        conflict=ended     %d  Unfinished here, and completed or cancelled there, where the event has expired.
        conflict=stopped   %d  Cancelled, recalled or dead there, and would run here.
        conflict=missing   %d  Unfinished there, and not here.
        conflict=finished  %d  Enqueued and finished there. Their ids are free here, so a repeat would be done again.
        conflict=changed   %d  Unfinished on both sides, but changed there.
        conflict=settings  %d  Queues and locks that have other settings there, such as a pause.
        conflict=held      %d  Held when the old side stopped. Devices may be carrying them out.
        conflict=completed %d  Done there, and unfinished here. Complete them before robots start, and do not cancel them.
        conflict=replied   %d  Their producers have had their replies. Cancel those that they make here.
        """,
        summary.events(),
        summary.maybe(),
        summary.ended(),
        summary.stopped(),
        summary.missing(),
        summary.finished(),
        summary.changed(),
        summary.settings(),
        summary.held(),
        summary.completed(),
        summary.replied());
    summary.files().forEach(file -> out.println("  " + Terminal.escape(file)));
    if (summary.files().isEmpty() && summary.missing() + summary.finished() > 0) {
      out.println("--export DIR writes the missing and finished tasks for 'viewq import'.");
    }
    out.println("Mend them in the order that docs/operating/losing-a-site.md gives.");
  }
}
