package io.viewq.node.backup;

import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.TopologyJson;
import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import io.viewq.storage.WholeFile;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * When each site's last whole backup began, as commands have told this node. It is kept here and
 * not in the map, since a site that is cut off takes backups too. An empty name stands for the
 * shared groups.
 */
public final class LastBackups {
  /** How often to call {@link #save}. */
  public static final int PERIOD_MILLIS = 200;

  /** An earlier release, to which the node may go back until then, does not know the file. */
  private static final int LEVEL = 3;

  private static final Logger LOG = LoggerFactory.getLogger(LastBackups.class);

  private final NodeId self;
  private final Supplier<Topology> map;
  private final Clock clock;
  private final WholeFile file;
  private final Map<String, Long> millisBySite = new ConcurrentHashMap<>();
  private Map<String, Long> saved = Map.of();
  private boolean isFailing;

  public LastBackups(NodeId self, Supplier<Topology> map, Clock clock, WholeFile file) {
    this.self = self;
    this.map = map;
    this.clock = clock;
    this.file = file;
    try {
      saved =
          file.read()
              .map(it -> TopologyJson.MAPPER.readValue(it, Times.class).millisBySite())
              .orElse(saved);
    } catch (IOException | JacksonException e) {
      LOG.warn("cannot read when the last backups were taken: {}", e.toString());
    }
    millisBySite.putAll(saved);
  }

  private record Times(Map<String, Long> millisBySite) {}

  /**
   * Takes an age and no date, so that a command whose clock is ahead cannot silence the alert. For
   * any thread.
   */
  public void note(String site, long ageMillis) {
    long nowMillis = clock.wallMillis();
    if (site.isEmpty() || map.get().site(site).isPresent()) {
      // A time that is still to come is from before the clock was set back.
      millisBySite.merge(
          site,
          Math.max(0, nowMillis - ageMillis),
          (old, told) -> old > nowMillis ? told : Math.max(old, told));
    }
  }

  /** Returns the sites of the node's groups, with 0 for one that it has heard of no backup of. */
  public SortedMap<String, Long> millisBySite() {
    SortedMap<String, Long> times = new TreeMap<>();
    ownSites().forEach(site -> times.put(site, millisBySite.getOrDefault(site, 0L)));
    return times;
  }

  /** Writes the file if a time has changed, which blocks. For one thread. */
  public void save() {
    if (saved.equals(millisBySite) || map.get().level() < LEVEL) {
      return;
    }
    Map<String, Long> present = Map.copyOf(millisBySite);
    try {
      file.write(TopologyJson.MAPPER.writeValueAsBytes(new Times(present)));
      saved = present;
      isFailing = false;
    } catch (IOException e) {
      if (!isFailing) {
        LOG.warn("cannot save when the last backups were taken: {}", e.toString());
      }
      isFailing = true;
    }
  }

  private Set<String> ownSites() {
    Topology known = map.get();
    return known.dataGroupsSeating(self).stream().map(known::siteOf).collect(Collectors.toSet());
  }
}
