package io.viewq.cli.cluster;

import io.viewq.client.ViewqClient;
import io.viewq.cluster.topology.SplitLineage;
import io.viewq.cluster.topology.Topology;
import io.viewq.protocol.Limits;
import io.viewq.protocol.ZonePrefix;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * All queues in one site's groups.
 *
 * @param silent those of its groups that did not answer
 */
record SiteQueues(List<QueueInfo> queues, List<Integer> silent) {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  static SiteQueues of(ViewqClient client, Topology map, String site) {
    Search.Builder search =
        zonesOf(map, site)
            .setIn(Search.newBuilder())
            .setSought(Sought.ALL_QUEUES)
            .setLimit(Limits.TASKS_PER_REQUEST);
    List<QueueInfo> queues = new ArrayList<>();
    NavigableSet<Integer> silent = new TreeSet<>();
    Found page;
    do {
      page = client.search(search.build()).deadline(TIMEOUT).run();
      page.getUnavailableGroupsList().stream()
          .filter(it -> map.siteOf(it).equals(site))
          .forEach(silent::add);
      page.getQueuesList().stream().filter(it -> it.getSite().equals(site)).forEach(queues::add);
      search.setAfter(page.getNext());
    } while (page.hasNext());
    return new SiteQueues(queues, List.copyOf(silent));
  }

  /** A zone that has moved to the site may have any name. */
  private static ZonePrefix zonesOf(Topology map, String site) {
    boolean hasOnlyItsOwn =
        map.dataGroups()
            .filter(group -> map.siteOf(group).equals(site))
            .allMatch(it -> map.siteOf(SplitLineage.of(map, it).line().getFirst()).equals(site));
    return hasOnlyItsOwn ? ZonePrefix.ofSite(site) : ZonePrefix.of("");
  }
}
