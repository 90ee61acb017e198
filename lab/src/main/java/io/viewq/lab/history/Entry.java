package io.viewq.lab.history;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.viewq.protocol.Replies;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One item of a record. Times are on the recorder's monotonic clock, from the start of the run. */
public sealed interface Entry {
  /**
   * The cluster's settings; the first entry.
   *
   * @param groups how many are shared
   * @param sites in the order of their groups, of which each has {@code siteGroups}
   * @param mayHaveOlderNodes whether some answers may be those of release 0.4.0, or of its level
   */
  record Setup(
      int groups,
      int replicas,
      long retryWindowMillis,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> sites,
      @JsonSetter(nulls = Nulls.AS_EMPTY) int siteGroups,
      @JsonSetter(nulls = Nulls.AS_EMPTY) boolean mayHaveOlderNodes)
      implements Entry {
    /** Describes a cluster without sites. */
    public Setup(int groups, int replicas, long retryWindowMillis, boolean mayHaveOlderNodes) {
      this(groups, replicas, retryWindowMillis, List.of(), 0, mayHaveOlderNodes);
    }

    /** Returns the highest number of any group. The directory's follows the shared ones'. */
    public int lastGroup() {
      return groups + sites.size() * siteGroups;
    }

    /** A run's zones are new, so no group has kept any of them from before its site was added. */
    ZoneTable zones() {
      Map<String, ZoneTable.Range> ranges = new HashMap<>();
      for (String site : sites) {
        ranges.put(site, new ZoneTable.Range(groups + 1 + ranges.size() * siteGroups, siteGroups));
      }
      return new ZoneTable(groups, ranges, Map.of());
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

  /**
   * Where splits have left the run's zones, each child's parent, and the highest number of any
   * group by then.
   */
  record Regrouped(Map<String, Integer> groupsByZone, Map<Integer, Integer> parents, int lastGroup)
      implements Entry {}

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
