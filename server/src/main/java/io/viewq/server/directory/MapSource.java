package io.viewq.server.directory;

import io.viewq.server.topology.Change;
import io.viewq.server.topology.Topology;
import java.util.Optional;

/**
 * Where a host learns the cluster's map, and reports what its groups have done. A node has a {@link
 * Directory}, and the simulator has its own. Any thread may call it.
 */
public interface MapSource {
  /** Returns the newest map that the node knows, which may not be on its disk yet. */
  Topology map();

  /** Returns the map that the node's configuration implies. */
  Topology firstMap();

  /** Whether the map has been compared with another node's since this one started. */
  boolean isInTouch();

  /** Tries once to get a report into the map, unless that is under way. */
  void report(Change.Report report);

  /** Whether a call has shown that the group was founded, though no map here does. */
  boolean forbidsFounding(int group);

  /**
   * Says what the group must wait for if all its replicas are empty, or nothing if it may then be
   * founded. Only a published map can show whether it has been.
   *
   * @param followed the map that this node's replicas have been told
   */
  Optional<String> foundingAwaits(int group, Topology followed);

  /** See {@link MapCache#mayHaveSeenMoves}. */
  boolean mayHaveSeenMoves();

  /** See {@link MapCache#keepsSeedCurrent}. */
  boolean keepsSeedCurrent();

  /** Returns the application for a replica of the directory group that starts on this node. */
  Register seat(Register.Seat seat);

  /** Says that that replica has left, and runs the task once its store is no longer in use. */
  void unseat(Runnable then);
}
