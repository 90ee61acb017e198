package io.viewq.simulator.observe;

import io.viewq.group.Checkpoint;
import io.viewq.group.Epoch;
import io.viewq.group.Incarnation;
import io.viewq.group.NodeId;
import io.viewq.group.Status;
import io.viewq.group.View;
import io.viewq.group.Wish;
import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.rows.Store;
import io.viewq.state.zones.ZoneSet;
import java.util.List;
import java.util.Optional;

/** One thing that an application, a client or a disk could have seen. */
public sealed interface Observation {
  /** A replica started, with its application's state at that checkpoint. */
  record Started(ReplicaId replica, int life, Incarnation incarnation, Checkpoint saved)
      implements Observation {}

  /** The map gives an added site's group this first position. Every other group's is 1. */
  record BeginsAt(int group, long position) implements Observation {}

  /** A replica that has just started has found, or drawn, its tenure. */
  record Tenured(ReplicaId replica, long tenure) implements Observation {}

  /** A message of a group passed between two machines that run the real directory. */
  record Carried(NodeId from, NodeId to, int group) implements Observation {}

  /** A machine has saved a task for {@code viewq import}, as that line. */
  record TaskSetAside(NodeId machine, String line) implements Observation {}

  /** An operator wished a group elsewhere. */
  record Wished(int group, Wish wish) implements Observation {}

  /** A replica's process ended, or it departed. */
  record Stopped(ReplicaId replica) implements Observation {}

  /** A replica told its host that it has left the group. */
  record Departed(ReplicaId replica) implements Observation {}

  /** A departed replica's journal is gone from its disk. */
  record Erased(ReplicaId replica) implements Observation {}

  /** A machine has erased that state of a replica or a copy. */
  record StateDropped(ReplicaId replica, Store state) implements Observation {}

  /** A machine that runs the real directory has set that state aside. */
  record StateSetAside(ReplicaId replica, Store state) implements Observation {}

  /** A node rebooted, so nothing vouches for what it has stored. */
  record ProofLost(NodeId node) implements Observation {}

  /**
   * A node started on another disk than its last, which knows nothing of what that one promised.
   */
  record DiskSwapped(NodeId node) implements Observation {}

  /** A node's disk was wiped, replaced or damaged. */
  record DiskHarmed(NodeId node) implements Observation {}

  record Multicast(ReplicaId replica, MessageId message) implements Observation {}

  /** Follows the {@link Multicast} of a message that others may overtake. */
  record PutInLane(MessageId message, String lane) implements Observation {}

  record Delivered(ReplicaId replica, NodeId sender, List<MessageId> messages, Checkpoint after)
      implements Observation {}

  record ViewDelivered(ReplicaId replica, View view, Checkpoint after) implements Observation {}

  /** A replica is about to replace its state with a snapshot. */
  record Installing(ReplicaId replica, Checkpoint checkpoint) implements Observation {}

  /** A replica has heard that the snapshot is in place, and may have given up its multicasts. */
  record Installed(ReplicaId replica) implements Observation {}

  /** A replica's next write to its store also creates that of a child, which starts there. */
  record Forked(ReplicaId parent, int child, Checkpoint first) implements Observation {}

  /** A host has a copy of a replica's history up to that index, which a recovery has outranked. */
  record SetAside(ReplicaId replica, long index) implements Observation {}

  /** A standby's copy has come to hold the group as of that checkpoint. */
  record CopyReached(ReplicaId copy, By by, Checkpoint after) implements Observation {
    /** How it got there. */
    public enum By {
      START,
      ENTRY,
      SNAPSHOT
    }
  }

  /** A copy was given a chunk of the snapshot with that checkpoint. */
  record CopyWroteChunk(ReplicaId copy, Checkpoint snapshot) implements Observation {}

  /** A copy whose log ends at that index has begun to report that lag. */
  record CopyClaims(ReplicaId copy, long index, long lagMillis, boolean isFaulty)
      implements Observation {}

  record CopySetAside(ReplicaId copy) implements Observation {}

  record CopyStopped(ReplicaId copy) implements Observation {}

  record BarrierAsked(ReplicaId replica, long barrier) implements Observation {}

  record BarrierPassed(ReplicaId replica, long barrier) implements Observation {}

  record StatusChanged(ReplicaId replica, Status status) implements Observation {}

  /** A replica's log holds an entry with that hash, perhaps not durably. */
  record Logged(ReplicaId replica, long index, int hash) implements Observation {}

  /** An entry that was logged has become durable. */
  record Synced(Logged entry) implements Observation {}

  /** A replica's log holds a view, perhaps not durably. */
  record ViewLogged(ReplicaId replica, View view) implements Observation {}

  /** A replica's disk holds this promise, and says that this incarnation was admitted. */
  record StateSynced(ReplicaId replica, Epoch promised, Incarnation admitted)
      implements Observation {}

  /** A replica that is starting has found its state record, and a log that ends at the index. */
  record Recovered(ReplicaId replica, long lastIndex) implements Observation {}

  /** A replica told a sequencer that it holds that epoch's log up to the index. */
  record Acknowledged(ReplicaId replica, Epoch epoch, long index, boolean asVoter)
      implements Observation {}

  /** A replica told a candidate that it will acknowledge no older epoch. */
  record Promised(ReplicaId replica, Epoch epoch) implements Observation {}

  record Requested(Attempt attempt) implements Observation {}

  /** A copy has reached its node, which may be paused or down. */
  record Arrived(Attempt attempt) implements Observation {}

  /** A replica answered a request, which another node may have passed to it. */
  record ReplicaAnswered(ReplicaId replica, long position) implements Observation {}

  /** A replica is at that level at that position, under a program with that highest level. */
  record HasLevel(ReplicaId replica, long position, int level, int highest)
      implements Observation {}

  /** The map's level rose, when each of its nodes had given that highest level, or else 0. */
  record LevelRose(int level, List<Integer> answers) implements Observation {}

  /** A replica has begun an operation that takes further entries. */
  record Began(String session, long seq, long position) implements Observation {}

  /** A replica owns these zones at that position, at which it starts or has just changed them. */
  record Owns(ReplicaId replica, long position, ZoneSet zones) implements Observation {}

  /** A replica gave the result of a write or an opening in that zone. */
  record Wrote(ReplicaId replica, String zone, long position) implements Observation {}

  /** A node replied. The reply may yet be lost on its way. */
  record Answered(Attempt attempt, Reply reply) implements Observation {
    /** Returns the error's code, or {@link ErrorCode#ERROR_CODE_UNSPECIFIED} if there is none. */
    public ErrorCode code() {
      return reply.getFailure().getCode();
    }

    /** Whether the reply ends the operation, if only by saying that it is too late to tell. */
    public boolean isFinal() {
      return !Replies.asksForRetry(code());
    }

    /** Whether the reply says that no copy of the operation is or will be applied. */
    public boolean rulesOut() {
      return code() == ErrorCode.OPERATION_ABORTED
          || code() == ErrorCode.SESSION_SUPERSEDED
          || (reply.hasResolved() && !reply.getResolved().hasOriginal());
    }

    /** Returns the operation's result, if the reply has it, without the marks of a replay. */
    public Optional<Reply> result() {
      if (rulesOut() || !isFinal() || reply.getPosition() == 0) {
        return Optional.empty();
      }
      Reply original = reply.hasResolved() ? reply.getResolved().getOriginal() : reply;
      return Optional.of(original.toBuilder().clearReplayed().clearRevoked().build());
    }
  }
}
