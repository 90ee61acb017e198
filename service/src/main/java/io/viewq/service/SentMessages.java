package io.viewq.service;

import io.viewq.group.Clock;
import io.viewq.group.Group;
import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.QueueSet;
import io.viewq.protocol.wire.Write;
import io.viewq.rows.RowWriter;
import io.viewq.state.LogMessage;
import io.viewq.state.Ordered;
import io.viewq.state.RequestTiming;
import io.viewq.state.StateMachine;
import io.viewq.state.access.RevokedTokens;
import io.viewq.state.tasks.Instruction.Hold;
import io.viewq.state.tasks.UnusedIdsHint;
import io.viewq.state.zones.ZoneSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** This replica's messages that are multicast and not yet delivered, and who waits for each. */
final class SentMessages {
  /**
   * A flight takes duplicates for this long. On a replica that lags, an older one may have been
   * ordered long ago, and its result would reach a retry that the window should refuse.
   */
  private static final long BOARDING_MILLIS = 500;

  /**
   * A full window lets one message out after this long. Those that crossed a snapshot's
   * installation may be lost, and only the delivery of a later one shows it.
   */
  private static final long PERSIST_MILLIS = 1_000;

  /** Writes that agree in all of this would be answered alike, so they can share one message. */
  private record Copy(
      LogMessage.Kind kind,
      String zone,
      String actingAs,
      QueueSet onlyFrom,
      Bearer bearer,
      String session,
      long seq,
      long after,
      boolean afterApplied,
      long fingerprint) {
    /** The operation ID tells nearly all apart, and hashing a bearer takes longer than the rest. */
    @Override
    public int hashCode() {
      return 31 * session.hashCode() + Long.hashCode(seq);
    }
  }

  private record Flight(
      long tag, long sentMillis, int work, long diskBytes, @Nullable Copy copy, List<Call> calls) {}

  private final StateMachine state;
  private final Group group;
  private final DiskGate disk;
  private final Clock clock;
  private final Consumer<Call> onLost;
  private final ArrayDeque<Flight> inOrder = new ArrayDeque<>();
  private final Map<Copy, Flight> byCopy = new HashMap<>();

  private final Window window = new Window();
  private final RowWriter encoder = new RowWriter();
  private long diskBytes;
  private long sentTag;
  private long endedTag;
  private long timerTag;
  private long revocationsTag;
  private long zonesTag;
  private long levelTag;
  private long resumedTag;

  /** Takes what to do with a call whose message this replica will never see delivered. */
  SentMessages(StateMachine state, Group group, DiskGate disk, Clock clock, Consumer<Call> onLost) {
    this.state = state;
    this.group = group;
    this.disk = disk;
    this.clock = clock;
    this.onLost = onLost;
  }

  void send(LogMessage.Kind kind, Call call, RequestTiming terms, long nowMillis) {
    call.markMulticast(nowMillis);
    Copy copy = call.request().hasWrite() ? copyOf(kind, call) : null;
    Flight flight =
        new Flight(
            sentTag + 1,
            nowMillis,
            call.isBatch() ? 0 : call.work(), // The node's BulkPace bounds batches.
            disk.reservationFor(call.request()),
            copy,
            new ArrayList<>(1));
    Flight earlier = copy == null ? null : byCopy.putIfAbsent(copy, flight);
    if (earlier != null) {
      if (takesDuplicates(earlier)) {
        earlier.calls().add(call);
        return;
      }
      byCopy.put(copy, flight);
    }
    flight.calls().add(call);
    inOrder.add(flight);
    window.take(flight.work());
    diskBytes += flight.diskBytes();
    LogMessage message =
        new LogMessage(
            kind, ++sentTag, terms, state.forecasts().fingerprintOf(call.valid()), call.request());
    UnusedIdsHint unusedIds = call.takeNovelty();
    group.multicast(
        message.encode(
            state.level().logVersion(),
            unusedIds != null ? unusedIds : state.checkNovelty(call.request()),
            encoder));
  }

  /** Whether a copy of that write is in flight, and it is too late to share its message. */
  boolean hasLeftWithout(Call call) {
    Flight earlier = byCopy.get(copyOf(LogMessage.Kind.REQUEST, call));
    return earlier != null && !takesDuplicates(earlier);
  }

  private boolean takesDuplicates(Flight flight) {
    return clock.monotonicMillis() - flight.sentMillis() <= BOARDING_MILLIS;
  }

  /** Multicasts the timer message that is made for a tag, unless one is in flight. */
  void sendTimer(LongFunction<Ordered.Timer> timer) {
    if (timerTag <= endedTag) {
      timerTag = ++sentTag;
      group.multicast(LogMessage.encode(timer.apply(timerTag)));
    }
  }

  /** Multicasts a rise to that level, unless one is in flight. */
  void sendLevel(int level) {
    if (levelTag <= endedTag) {
      levelTag = ++sentTag;
      group.multicast(
          LogMessage.encode(new Ordered.Level(state.level().logVersion(), levelTag, level)));
    }
  }

  /** Returns the notice's tag. */
  long sendLeaseNotice(String zone, Hold hold) {
    group.multicast(
        LogMessage.encode(
            new Ordered.LeaseNotice(state.level().logVersion(), ++sentTag, zone, hold)));
    return sentTag;
  }

  /** Whether the message with that tag has been delivered, or lost. */
  boolean hasEnded(long tag) {
    return tag <= endedTag;
  }

  boolean hasZonesInFlight() {
    return zonesTag > endedTag;
  }

  void sendZones(ZoneSet wanted, long confirmsEra) {
    zonesTag = ++sentTag;
    group.multicast(
        LogMessage.encode(
            new Ordered.Zones(state.level().logVersion(), zonesTag, confirmsEra, wanted)));
  }

  boolean hasRevocationsInFlight() {
    return revocationsTag > endedTag;
  }

  void sendRevocations(RevokedTokens change, long completesEra) {
    revocationsTag = ++sentTag;
    group.multicast(
        LogMessage.encode(
            new Ordered.Revocations(
                state.level().logVersion(), revocationsTag, completesEra, change)));
  }

  /**
   * Ends the flight of a delivered message, and returns its calls, the sender first. There are none
   * for a timer, or for a message that crossed a snapshot's installation and was taken for lost.
   */
  List<Call> land(long tag, long nowMillis) {
    loseUpTo(tag - 1, onLost);
    endedTag = Math.max(endedTag, tag);
    if (!hasFlightUpTo(tag)) {
      return List.of();
    }
    Flight flight = inOrder.getFirst();
    if (tag > resumedTag && flight.work() > 0) {
      window.observe(flight.work(), nowMillis - flight.sentMillis(), nowMillis);
    }
    return removeFirst();
  }

  boolean isEmpty() {
    return inOrder.isEmpty();
  }

  /** Returns the most that those in flight can add to a disk. */
  long diskBytes() {
    return diskBytes;
  }

  /** See {@link Window#hasRoom}. */
  boolean hasRoom(int assuredWork) {
    return window.hasRoom(assuredWork)
        || clock.monotonicMillis() - inOrder.getLast().sentMillis() >= PERSIST_MILLIS;
  }

  boolean letsPass(Call call) {
    return window.letsPass(call.work());
  }

  /** Notes the end of a break in service, whose delay to those in flight is not congestion. */
  void resume() {
    resumedTag = sentTag;
    window.reopen();
  }

  /** Gives up every flight, as the group does when it installs a snapshot. */
  void loseAll(Consumer<Call> taker) {
    loseUpTo(sentTag, taker);
    endedTag = sentTag;
  }

  void forEachCall(Consumer<Call> action) {
    inOrder.forEach(flight -> flight.calls().forEach(action));
  }

  private void loseUpTo(long tag, Consumer<Call> taker) {
    while (hasFlightUpTo(tag)) {
      removeFirst().forEach(taker);
    }
  }

  private boolean hasFlightUpTo(long tag) {
    return !inOrder.isEmpty() && inOrder.getFirst().tag() <= tag;
  }

  private List<Call> removeFirst() {
    Flight flight = inOrder.removeFirst();
    window.giveBack(flight.work());
    diskBytes -= flight.diskBytes();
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
        write.getOnlyFrom(),
        call.request().getBearer(),
        write.getSession(),
        write.getSeq(),
        write.getAfter(),
        write.getAfterApplied(),
        call.fingerprint());
  }
}
