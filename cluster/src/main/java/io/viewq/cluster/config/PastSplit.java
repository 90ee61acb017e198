package io.viewq.cluster.config;

import java.util.List;

/**
 * A split that a backup holds, and with which a cluster for that backup begins.
 *
 * @param zones those that the child took. If there are none, it took the half that the salt picks
 * @param site on whose nodes the child lives, or empty for those of the shared groups
 */
public record PastSplit(int parent, int child, List<String> zones, int salt, String site) {
  public PastSplit {
    zones = List.copyOf(zones);
  }
}
