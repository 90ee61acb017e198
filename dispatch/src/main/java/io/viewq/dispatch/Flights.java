package io.viewq.dispatch;

import io.viewq.group.Clock;
import io.viewq.group.Group;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** This replica's messages that are multicast and not yet delivered, and who waits for each. */
final class Flights {
  /**
   * A flight takes duplicates for this long. On a replica that lags, an older one may have been
   * ordered long ago, and its result would reach a retry that the window should refuse.
   */
  private static final long BOARDING_MILLIS = 500;

  /** So few are slow because the network or a disk is, and refusing more would not help. */
  private static final int FEW_FLIGHTS = 64;

  /** Writes that agree in all of this would be answered alike, so they can share one message. */
  private record Copy(
      LogMessage.Kind kind,
      String zone,
      String actingAs,
      String session,
      long seq,
      long after,
      long fingerprint) {}

  private record Flight(long tag, long sentMillis, @Nullable Copy copy, List<Call> calls) {}

  private final Group group;
  private final Clock clock;
  private final Consumer<Call> onLost;
  private final ArrayDeque<Flight> inOrder = new ArrayDeque<>();
  private final Map<Copy, Flight> byCopy = new HashMap<>();

  private final Congestion congestion = new Congestion();
  private long sentTag;
  private long endedTag;
  private long timerTag;

  /** Takes what to do with a call whose message this replica will never see delivered. */
  Flights(Group group, Clock clock, Consumer<Call> onLost) {
    this.group = group;
    this.clock = clock;
    this.onLost = onLost;
  }

  void send(LogMessage.Kind kind, Call call) {
    call.markMulticast();
    Copy copy = call.request().hasWrite() ? copyOf(kind, call) : null;
    Flight flight = new Flight(sentTag + 1, clock.monotonicMillis(), copy, new ArrayList<>(1));
    Flight earlier = copy == null ? null : byCopy.putIfAbsent(copy, flight);
    if (earlier != null) {
      if (flight.sentMillis() - earlier.sentMillis() <= BOARDING_MILLIS) {
        earlier.calls().add(call);
        return;
      }
      byCopy.put(copy, flight);
    }
    flight.calls().add(call);
    inOrder.add(flight);
    group.multicast(new LogMessage(kind, ++sentTag, call.fingerprint(), call.request()).encode());
  }

  /** Multicasts a timer message, unless one is in flight. */
  void sendTimer() {
    if (timerTag <= endedTag) {
      timerTag = ++sentTag;
      group.multicast(LogMessage.timer(timerTag).encode());
    }
  }

  /**
   * Ends the flight of a delivered message, and returns its calls, the sender first. There are none
   * for a timer, or for a message that crossed a snapshot's installation and was taken for lost.
   */
  List<Call> land(long tag) {
    loseUpTo(tag - 1);
    endedTag = Math.max(endedTag, tag);
    if (!hasFlightUpTo(tag)) {
      return List.of();
    }
    congestion.delivered(inOrder.getFirst().sentMillis(), clock.monotonicMillis());
    return removeFirst();
  }

  /** Whether so much more is being multicast than the group gets through that this must wait. */
  boolean isTooBackedUpFor(Request request) {
    return inOrder.size() > FEW_FLIGHTS
        && congestion.refuses(
            request.getWrite().hasEnqueue(),
            clock.monotonicMillis() - inOrder.getFirst().sentMillis());
  }

  /** Gives up every flight, as the group does when it installs a snapshot. */
  void loseAll() {
    loseUpTo(sentTag);
    endedTag = sentTag;
  }

  void forEachCall(Consumer<Call> action) {
    inOrder.forEach(flight -> flight.calls().forEach(action));
  }

  private void loseUpTo(long tag) {
    while (hasFlightUpTo(tag)) {
      removeFirst().forEach(onLost);
    }
  }

  private boolean hasFlightUpTo(long tag) {
    return !inOrder.isEmpty() && inOrder.getFirst().tag() <= tag;
  }

  private List<Call> removeFirst() {
    Flight flight = inOrder.removeFirst();
    if (flight.copy() != null) {
      byCopy.remove(flight.copy(), flight);
    }
    return flight.calls();
  }

  private static Copy copyOf(LogMessage.Kind kind, Call call) {
    Write write = call.write();
    return new Copy(
        kind,
        call.zone(),
        call.request().getActingAs(),
        write.getSession(),
        write.getSeq(),
        write.getAfter(),
        call.fingerprint());
  }
}
