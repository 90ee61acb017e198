package io.viewq.cluster.topology;

import java.util.Set;
import java.util.TreeSet;

/** The names that bear on what a site's token covers. */
public final class SiteNames {
  private SiteNames() {}

  /** A site counts from when it is planned, since tokens are issued and used at any moment. */
  public static Set<String> withThoseUnderWay(Topology map) {
    Set<String> names = new TreeSet<>();
    map.sites().forEach(site -> names.add(site.name()));
    map.sitesUnderWay().forEach(site -> names.add(site.name()));
    return names;
  }
}
