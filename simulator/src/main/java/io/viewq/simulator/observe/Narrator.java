package io.viewq.simulator.observe;

import com.google.protobuf.MessageLite;
import io.viewq.group.Checkpoint;
import io.viewq.group.Incarnation;
import io.viewq.group.Status;
import io.viewq.group.View;
import io.viewq.protocol.wire.Reply;
import io.viewq.simulator.core.Trace;
import io.viewq.simulator.observe.Observation.Answered;
import io.viewq.simulator.observe.Observation.Delivered;
import io.viewq.simulator.observe.Observation.Departed;
import io.viewq.simulator.observe.Observation.Forked;
import io.viewq.simulator.observe.Observation.Installing;
import io.viewq.simulator.observe.Observation.Owns;
import io.viewq.simulator.observe.Observation.Requested;
import io.viewq.simulator.observe.Observation.Started;
import io.viewq.simulator.observe.Observation.StatusChanged;
import io.viewq.simulator.observe.Observation.ViewDelivered;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;

/** Puts observations into the trace: its hash, its counts and its printed lines. */
public final class Narrator implements Observer {
  private final Trace trace;
  private final Map<Integer, Long> newestView = new HashMap<>();

  public Narrator(Trace trace) {
    this.trace = trace;
  }

  @Override
  public void observe(Observation observation) {
    switch (observation) {
      case Started(var replica, int life, var incarnation, var saved) ->
          trace.print(
              replica,
              () ->
                  "STARTS life %d as %s from %s"
                      .formatted(life, describe(incarnation), describe(saved)));
      case Delivered(var replica, var sender, var messages, var after) -> {
        trace.mix(after.digest());
        trace.print(
            replica, () -> "delivers %s of %s to %s".formatted(messages, sender, describe(after)));
      }
      case ViewDelivered(var replica, var view, var after) -> narrate(replica, view, after);
      case Installing(var replica, var checkpoint) -> {
        trace.reach("snapshot installed");
        trace.print(replica, () -> "INSTALLS a snapshot at " + describe(checkpoint));
      }
      case Forked(var parent, int child, var first) ->
          trace.print(parent, () -> "FORKS group %d at %s".formatted(child, describe(first)));
      case Observation.CopyReached(var copy, var by, var after) -> {
        trace.mix(after.digest());
        trace.reach("copy: " + by);
        trace.print(copy, () -> "COPY by %s at %s".formatted(by, describe(after)));
      }
      case Departed(var replica) -> {
        trace.reach("replica departed");
        trace.print(replica, () -> "DEPARTS");
      }
      case StatusChanged(var replica, var status) ->
          trace.print(replica, () -> "STATUS " + describe(status));
      case Owns(var replica, long position, var zones) when zones.involvesSites() ->
          trace.print(replica, () -> "OWNS at position %d: %s".formatted(position, zones));
      case Requested(var attempt) -> trace.print("client", () -> "asks " + attempt);
      case Answered answered -> narrate(answered);
      default -> {}
    }
  }

  private void narrate(ReplicaId replica, View view, Checkpoint after) {
    if (view.id() > newestView.getOrDefault(replica.group(), 0L)) {
      newestView.put(replica.group(), view.id());
      trace.reach("view: " + view.cause());
    }
    trace.print(
        replica,
        () -> "VIEW %s at %s; %s".formatted(describe(view), describe(after), view.lineup()));
  }

  private void narrate(Answered answered) {
    Reply reply = answered.reply();
    String kind = (reply.hasFailure() ? answered.code() : reply.getKindCase()).toString();
    trace.mix(Arrays.hashCode(reply.toByteArray()));
    trace.reach(reply.getReplayed() ? "reply: replayed" : "reply: " + kind);
    for (Effect effect : Effect.values()) {
      if (effect.isShownBy(answered)) {
        trace.reach(effect.situation());
      }
    }
    trace.print(
        "client",
        () ->
            "hears of %s: %s, position %d%s"
                .formatted(
                    answered.attempt(),
                    kind,
                    reply.getPosition(),
                    reply.getReplayed() ? ", replayed" : ""));
  }

  public static String describe(View view) {
    return "%d %s %s under %s, epoch %s (%s)"
        .formatted(
            view.id(), view.cause(), view.members(), view.sequencer(), view.epoch(), view.reason());
  }

  public static String describe(Checkpoint checkpoint) {
    return "index %d, position %d, time %d"
        .formatted(checkpoint.index(), checkpoint.position(), checkpoint.timeMillis());
  }

  public static String describe(Status status) {
    String state = status.ready() ? "ready" : "waiting for " + status.waitingFor();
    return "%s under %s, %s".formatted(status.role(), status.sequencer(), state);
  }

  public static String describe(Incarnation incarnation) {
    return abbreviate(incarnation.disk()) + "." + abbreviate(incarnation.start());
  }

  /** Returns enough of a random number to recognise it by. */
  public static String abbreviate(long randomId) {
    return "%04x".formatted(randomId >>> 48);
  }

  /** Returns a request or reply on one line. */
  @SuppressWarnings("LiteProtoToString") // Only a shrinker would lose the field names.
  public static String describe(MessageLite message) {
    // The first line is a comment that holds an object's address.
    return message.toString().lines().skip(1).map(String::strip).collect(Collectors.joining(" "));
  }
}
