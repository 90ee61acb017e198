package io.viewq.fleet.history;

import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import java.util.List;

/** One item of a record. Times are on the recorder's monotonic clock, from the start of the run. */
public sealed interface Entry {
  /** The cluster's settings; the first entry. */
  record Setup(int groups, int replicas, long retryWindowMillis) implements Entry {
    /** Returns the number of the group that keeps the cluster's map. */
    public int directory() {
      return groups;
    }
  }

  /**
   * One HTTP request, or one call of the Java client with all the copies that the client made. A
   * missing answer is recorded as {@code OUTCOME_UNKNOWN}.
   *
   * @param node the number of the node that was asked over HTTP, or {@link #JAVA_CLIENT}
   */
  record Exchange(int node, long sentNanos, long receivedNanos, Request request, Reply reply)
      implements Entry {
    public static final int JAVA_CLIENT = 0;

    public boolean failedWith(ErrorCode code) {
      return reply.getFailure().getCode() == code;
    }

    public boolean isAnswered() {
      return !Replies.asksForRetry(reply.getFailure().getCode());
    }
  }

  /** Something that was done to the cluster. */
  record Fault(long atNanos, String what) implements Entry {}

  /** A time throughout which most nodes were dead or frozen. */
  record Blackout(long fromNanos, long toNanos) implements Entry {}

  /** A failure that the run saw for itself, such as a node that stopped unasked. */
  record Trouble(long atNanos, String what) implements Entry {}

  /** The load has ended, all nodes are ready and every delay has had its time. */
  record Settled(long atNanos) implements Entry {}

  /** So many readers of each zone have read its events to the end, after all other requests. */
  record FeedsRead(int readers) implements Entry {}

  /** What a node said of its replica of a group, with the views that it had not listed before. */
  record Replica(long atNanos, int node, int group, long delivered, String digest, List<View> views)
      implements Entry {}

  /** A view as a replica lists it. */
  record View(
      long id,
      long position,
      List<String> members,
      String sequencer,
      String reason,
      String digest) {}
}
