package io.viewq.cli.cluster;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.DirectoryClient;
import io.viewq.cli.text.Table;
import io.viewq.cluster.topology.MapPage;
import io.viewq.cluster.topology.PlannedSite;
import io.viewq.cluster.topology.Site;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A site that {@code viewq cluster add} has just made, as that map shows it. */
record NewSite(String name, MapPage page) {
  private static final Duration PATIENCE = Duration.ofSeconds(15);
  private static final Duration POLL = Duration.ofMillis(100);

  /** Waits a while for the former owners of its zones to say which of them they keep. */
  static NewSite await(String name, DirectoryClient directory, MapPage made)
      throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(PATIENCE);
    NewSite site = new NewSite(name, made);
    while (!site.awaited().isEmpty() && Instant.now().isBefore(deadline)) {
      Thread.sleep(POLL);
      site = new NewSite(name, directory.map(site.page.map().version()));
    }
    return site;
  }

  void requireNotCalledOff() {
    if (keptZones().isEmpty()) {
      throw new CommandException(
          ExitCode.REFUSED,
          "the site %s has been called off, and every zone stays where it is. Unless its nodes have just been removed, thousands of its zones are in use already, which is too many to list in the cluster's map; choose another name"
              .formatted(name));
    }
  }

  void requireAllOwnersHeard() {
    if (!awaited().isEmpty()) {
      throw new CommandException(
          ExitCode.OUTCOME_UNKNOWN,
          "the site %s has been added, but groups %s have yet to give up its zones. They do so once they serve and are not quarantined; see 'viewq status'. Run this again for the list of zones that they keep"
              .formatted(name, awaited()));
    }
  }

  void print(PrintWriter out) {
    Map<String, Integer> kept = keptZones().orElseThrow();
    out.printf("The new site %s serves its zones once all its nodes run.%n", name);
    if (kept.isEmpty()) {
      out.println("None of them was in use, so it gets them all.");
      return;
    }
    out.printf("These were in use, so they stay in their groups, outside the site:%n%n");
    Table table = new Table("ZONE", "GROUP");
    kept.forEach(table::row);
    table.print(out);
    out.println();
  }

  private List<Integer> awaited() {
    return page.map().plannedSite(name).map(PlannedSite::awaited).orElse(List.of());
  }

  private Optional<Map<String, Integer>> keptZones() {
    return page.map()
        .plannedSite(name)
        .map(PlannedSite::keptZones)
        .or(() -> page.map().site(name).map(Site::keptZones));
  }
}
