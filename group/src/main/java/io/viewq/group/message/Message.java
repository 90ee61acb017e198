package io.viewq.group.message;

import io.viewq.group.Encoder;
import io.viewq.group.Epoch;
import io.viewq.group.Incarnation;
import io.viewq.group.NodeId;
import io.viewq.group.log.Bundle;
import io.viewq.group.log.Entry;
import io.viewq.group.log.LogOutline;
import io.viewq.group.log.Mark;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a group's replicas say to each other. */
public sealed interface Message {
  /** No encoded message is larger. */
  int MAX_BYTES = 8 << 20;

  // Normal operation.

  /**
   * A member asks the sequencer to order a bundle.
   *
   * @param viewId the last view in the member's log
   * @param inherited the number of its last bundle that earlier epochs ordered
   */
  record Submit(Epoch epoch, long viewId, long inherited, Bundle bundle) implements Message {}

  /**
   * The sequencer streams its log. Without entries it carries only the news.
   *
   * @param round rises whenever the sequencer wants to hear that it is still followed
   * @param wantedIndex some replica still needs the entries after this
   * @param sparedIndex the group can do without the receiver if that lacks this entry; 0 if the
   *     group cannot
   */
  record Append(
      Epoch epoch,
      long round,
      Mark previous,
      List<Entry> entries,
      long stableIndex,
      long wantedIndex,
      long sparedIndex,
      SequencerTimes times)
      implements Message {}

  /**
   * A replica holds the sequencer's log on disk up to {@code match}.
   *
   * @param reach how many replicas it trusts, itself included; 0 if it is unfit to take over
   */
  record Ack(
      Epoch epoch,
      long round,
      Incarnation incarnation,
      ReplicaTrust standing,
      long match,
      int reach)
      implements Message {}

  /**
   * An append did not fit the replica's log.
   *
   * @param snapshotIndex the place of the snapshot that it is receiving, or 0
   */
  record Mismatch(Ack ack, LogOutline log, long snapshotIndex) implements Message {}

  /** A replica asks how far it must deliver to have seen all that any replica has. */
  record BarrierRequest(long id) implements Message {}

  /** The sequencer's answer, given once it has checked that it still is the sequencer. */
  record BarrierReply(long id, long index) implements Message {}

  /**
   * A replica's digests at one entry: of all that it delivered, and of its application's results.
   */
  record Attestation(Mark mark, long delivered, long results) implements Message {}

  // The flush.

  /** Step 1, agree. It changes nothing. A probe that {@code asks} is answered with another. */
  record Probe(ReplicaReport report, boolean lacksSequencer, boolean asks) implements Message {}

  /**
   * The sequencer asks a follower to flush at once, without step 1.
   *
   * @param mayDecline whether the sequencer can just as well stay
   */
  record Handover(Epoch epoch, String reason, boolean mayDecline) implements Message {}

  /** Step 2, wedge. {@code asking} is 1, or 2 when a wider flush asks for the second time. */
  record Wedge(Epoch epoch, int asking) implements Message {}

  /** A replica has synced its promise to acknowledge no older epoch. */
  record Promise(int asking, ReplicaReport report) implements Message {}

  /** Answers an append or a wedge of an older epoch. */
  record Superseded(Epoch promised) implements Message {}

  /** Step 3, cut. The candidate asks for more of the adopted log, which ends at {@code end}. */
  record Fetch(Epoch epoch, Mark end, LogOutline log) implements Message {}

  /** Part of the adopted log. */
  record Fetched(Epoch epoch, Mark previous, List<Entry> entries) implements Message {}

  // State transfer.

  /**
   * The log cannot bring the replica up to date, so it should copy one of these replicas.
   *
   * @param lastIndex where the replica said that its log ended. A snapshot may have moved that
   *     since
   */
  record NeedsSnapshot(Epoch epoch, long lastIndex, List<NodeId> donors) implements Message {}

  /** Asks for one chunk of a transfer. Chunk 0 makes the donor take the snapshot. */
  record ChunkRequest(long transfer, long chunk) implements Message {}

  /**
   * Chunk 0 is the snapshot's encoded checkpoint. The one after the last has no bytes.
   *
   * @param snapshot drawn at random for each one taken. A late copy of the first request can make a
   *     donor that has forgotten the transfer take another, whose chunks must not be mixed in.
   */
  record Chunk(long transfer, long snapshot, long chunk, byte @Nullable [] bytes)
      implements Message {}

  /** What nodes say about {@link Transport#preload}, from level 3 on. No replica sees these. */
  sealed interface Preloading extends Message {}

  /**
   * A part of the multicast with that id.
   *
   * @param serial rises with each slice that the sender sends
   */
  record Slice(long serial, long id, int totalBytes, int offset, ByteBuffer bytes)
      implements Preloading {}

  /**
   * Answers a slice.
   *
   * @param heldBytes how much of its multicast is held, or 0 if that cannot be whole
   * @param readMillis when it was read, by the receiver's monotonic clock
   * @param lateMillis for how long it may have waited there for the thread
   */
  record SliceAck(long serial, long id, int heldBytes, long readMillis, long lateMillis)
      implements Preloading {}

  /** Tells a node that holds a multicast which others do. */
  record Preloaded(long id, List<NodeId> others) implements Preloading {}

  /**
   * An encoded message, from which the multicast with an id has been cut between each two pieces.
   */
  record Abridged(List<ByteBuffer> pieces, List<Long> ids) implements Preloading {}

  default byte[] encode() {
    return writeTo(new Encoder(0)).toArray();
  }

  default Encoder writeTo(Encoder out) {
    return MessageCodec.encode(this, out);
  }

  /**
   * Reads all that remains of the buffer, and keeps no reference to it.
   *
   * @throws IllegalArgumentException if it is not a message
   */
  static Message decode(ByteBuffer bytes) {
    return MessageCodec.decode(bytes);
  }
}
