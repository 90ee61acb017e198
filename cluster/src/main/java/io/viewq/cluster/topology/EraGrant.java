package io.viewq.cluster.topology;

import io.viewq.cluster.config.ConfigException;

/**
 * The directory's leave for one replica to begin an era of a group. Each is above all before it, so
 * no two histories of a group have the same era, whatever the nodes' clocks say and whichever of
 * them are lost.
 *
 * @param nonce that of the one request to which it is granted
 */
public record EraGrant(long era, long nonce) {
  /** Releases without this level know neither a grant nor the view that follows it. */
  public static final int LEVEL = 3;

  /** Returns the group with the grant that is asked for, or throws {@link ConfigException}. */
  static Placement record(Placement group, int level, MapChange.Grant request) {
    if (request.grant().equals(group.grant())) {
      return group;
    } else if (level < LEVEL) {
      throw new ConfigException("the cluster is below level " + LEVEL);
    } else if (group.assignment().lineup().era() > request.replaces()) {
      throw new ConfigException("the group has been recovered since this node last heard of it");
    } else if (request.grant().era() <= group.era()) {
      throw new ConfigException("another replica has been granted that era, or a later one");
    }
    return group.withGrant(request.grant());
  }
}
