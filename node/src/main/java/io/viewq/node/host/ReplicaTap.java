package io.viewq.node.host;

import io.viewq.group.Application;
import io.viewq.group.Checkpoint;
import io.viewq.group.DeliveryGate;
import io.viewq.group.Group;
import io.viewq.group.GroupConfig;
import io.viewq.group.local.Environment;
import io.viewq.group.replica.Replica;
import io.viewq.service.ApplyFailure;
import io.viewq.state.zones.ZoneSet;

/**
 * Where the simulator's checkers watch the calls to and from each of a host's replicas. Its methods
 * are called on the ordering thread.
 */
public interface ReplicaTap {
  /** A real node's, which adds nothing between a replica and the rest. */
  ReplicaTap NONE = new ReplicaTap() {};

  default Replica start(
      int group,
      GroupConfig config,
      Environment environment,
      Application application,
      Checkpoint saved) {
    return new Replica(config, environment, application, saved);
  }

  /** Returns what takes the dispatcher's calls to a replica that has just started. */
  default Group inputOf(int group, Replica replica) {
    return replica;
  }

  /** Returns what takes the calls of a standby's copy, which starts from that checkpoint. */
  default Application applicationOfCopy(int group, Application application, Checkpoint saved) {
    return application;
  }

  /** Returns what takes the questions of a replica or a copy to that gate. */
  default DeliveryGate before(DeliveryGate gate) {
    return gate;
  }

  /** Says that the host has stopped its copy of the group. */
  default void copyStopped(int group) {}

  /** Says that the group's replica has departed, and that the host has stopped it. */
  default void evicted(int group) {}

  /** Says that the host is about to stop the group's replica. This one is for any thread. */
  default void failed(int group, ApplyFailure failure) {}

  /** See {@link io.viewq.state.levels.LevelSource#reached}. This one is for any thread. */
  default void hasLevel(int group, long position, int level) {}

  /** See {@link io.viewq.state.zones.ZoneSource#owned}. This one is for any thread. */
  default void owns(int group, long position, ZoneSet zones) {}

  /** See {@link io.viewq.service.Dispatcher.FirstEntries}. This one is for any thread too. */
  default void began(String session, long seq, long position) {}
}
