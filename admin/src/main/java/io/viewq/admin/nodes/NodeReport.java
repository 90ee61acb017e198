package io.viewq.admin.nodes;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.viewq.api.backend.Awaited;
import io.viewq.api.backend.NodeVersion;
import io.viewq.protocol.wire.NodeAddress;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What one node said about its replicas.
 *
 * @param problem why it said nothing; empty if it answered
 */
public record NodeReport(NodeAddress address, String problem, List<Replica> replicas, Notes notes) {
  static final String REFUSES = "refuses the token";

  NodeReport(NodeAddress address, String problem, List<Replica> replicas) {
    this(address, problem, replicas, Notes.NONE);
  }

  /**
   * What the node says beside its replicas. An obstacle is empty if there is none.
   *
   * @param suspected the neighbours that it does not trust just now
   * @param arrivalObstacle why no group may move to it
   */
  record Notes(List<String> suspected, String arrivalObstacle, @Nullable NodeVersion program) {
    static final Notes NONE = new Notes(List.of(), "", null);
  }

  /** One entry of {@code GET /v1/node}. */
  record Replica(
      int group,
      String role,
      @Nullable View view,
      boolean ready,
      @Nullable String waitingFor,
      @Nullable String awaits,
      @Nullable String logEnd,
      @JsonSetter(nulls = Nulls.AS_EMPTY) boolean quarantined) {
    /** The last that it has delivered. */
    record View(String cause, @Nullable String sequencer) {}

    /** Whether it has delivered nothing since a restore wrote it. */
    boolean isAsRestored() {
      return view != null && view.cause().equals("restored");
    }

    boolean follows(String node) {
      return ready && view != null && node.equals(view.sequencer());
    }

    /** Release 0.4.0 gives no {@code awaits}, so its words are a format. */
    Awaited awaited() {
      String words = awaits == null && waitingFor != null ? waitingFor : "";
      if ("directory".equals(awaits) || words.startsWith("the directory to say which ")) {
        return Awaited.DIRECTORY;
      }
      return "mended_program".equals(awaits) || words.startsWith("a restart or a mended program")
          ? Awaited.MENDED_PROGRAM
          : Awaited.OTHER;
    }

    boolean sequences() {
      return ready && role.equals("sequencer");
    }
  }

  public String name() {
    return "n" + address.getNumber();
  }

  Optional<Replica> replicaOf(int group) {
    return replicas.stream().filter(replica -> replica.group() == group).findAny();
  }

  boolean answered() {
    return problem.isEmpty();
  }
}
