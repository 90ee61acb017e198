package io.viewq.service;

import io.viewq.group.Clock;
import io.viewq.group.Group;
import io.viewq.rows.RowWriter;
import io.viewq.state.LogMessage;
import io.viewq.state.Ordered;
import io.viewq.state.RequestTiming;
import io.viewq.state.StateMachine;
import io.viewq.state.access.RevokedTokens;
import io.viewq.state.tasks.Hold;
import io.viewq.state.tasks.UnusedIdsHint;
import io.viewq.state.zones.ZoneSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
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

  /** A burst of this weight goes at once. Even links of a few Mbit/s carry it in seconds. */
  private static final long RESTING_WEIGHT = 128 << 10;

  private final StateMachine state;
  private final Group group;
  private final DiskGate disk;
  private final Clock clock;
  private final Consumer<Call> onLost;

  /** The calls for which a message was sent. Each has a list of those that share it. */
  private final ArrayDeque<Call> inOrder = new ArrayDeque<>();

  private final LaneCalls inLanes = new LaneCalls();

  /** The newest of the writes that would be answered alike, and so can share one message. */
  private final CallTable copies =
      new CallTable((a, b) -> a.isProbe == b.isProbe && a.request().isCopyOf(b.request()));

  private final Window window = new Window();

  // Apart, since the messages in lanes delay no others.
  private final FlightLimit inOrderLimit = new FlightLimit(RESTING_WEIGHT);
  private final FlightLimit inLanesLimit = new FlightLimit(2 * RESTING_WEIGHT);

  private final RowWriter encoder = new RowWriter();
  private long diskBytes;
  private long sentTag;
  private long lastCallMillis;
  private long lastDelayMillis;
  private long endedTag;
  private long timerTag;
  private long revocationsTag;
  private long zonesTag;
  private long levelTag;
  private long resumedTag;
  private long lostTag;

  /** Those with earlier tags may have crossed a snapshot's installation. None is known yet if 0. */
  private long firstSafeTag = 1;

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
    call.isProbe = kind == LogMessage.Kind.PROBE;
    // A copy of a large write looks for it before Pipelines has heard of that copy.
    if (call.isWrite()
        && (!call.isAlone || call.isLargeWrite())
        && !call.request().isSessionless()
        && joinsCopy(call, nowMillis)) {
      return;
    }
    call.tag = ++sentTag;
    call.sentMillis = nowMillis;
    call.reservedDiskBytes = disk.reservationFor(call);
    lastCallMillis = nowMillis;
    window.take(windowWorkOf(call));
    diskBytes += call.reservedDiskBytes;
    LogMessage message =
        new LogMessage(
            kind, call.tag, terms, state.forecasts().fingerprintOf(call.request()), call.request());
    UnusedIdsHint unusedIds = call.takeNovelty();
    if (unusedIds == null) {
      unusedIds = state.checkNovelty(call.request());
    }
    byte[] encoded = message.encode(state.level().logVersion(), unusedIds, encoder);
    call.isInLane = inLanes.offer(call);
    call.sentBehindWeight =
        limitOf(call).take(FlightLimit.weightOf(call), call.expiryMillis(nowMillis), nowMillis);
    if (call.isInLane) {
      group.multicastInLane(encoded, LaneCalls.nameOf(call));
    } else {
      inOrder.add(call);
      group.multicast(encoded);
    }
  }

  /** Lets later copies of a write in flight find it. One that is alone in its session has none. */
  void openToCopies(Call write) {
    write.isAmongCopies |= copies.addIfAbsent(write, write.operationHash()) == null;
  }

  /** If it does not, later copies may join this one. */
  private boolean joinsCopy(Call write, long nowMillis) {
    int hash = write.operationHash();
    Call earlier = copies.addIfAbsent(write, hash);
    if (earlier == null) {
      write.isAmongCopies = true;
      return false;
    }
    if (!takesDuplicates(earlier, nowMillis)) {
      copies.remove(earlier, hash);
      openToCopies(write);
      return false;
    }
    if (earlier.duplicates == null) {
      earlier.duplicates = new ArrayList<>();
    }
    earlier.duplicates.add(write);
    return true;
  }

  /** Whether a copy of that write is in flight, and it is too late to share its message. */
  boolean hasLeftWithout(Call call, long nowMillis) {
    call.isProbe = false;
    Call earlier = copies.find(call, call.operationHash());
    return earlier != null && !takesDuplicates(earlier, nowMillis);
  }

  private static boolean takesDuplicates(Call sent, long nowMillis) {
    return nowMillis - sent.sentMillis <= BOARDING_MILLIS;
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
   * Ends the flight of a delivered message, and returns the call that sent it. There is none for a
   * timer, or for a message that crossed a snapshot's installation and was taken for lost.
   */
  @Nullable Call land(long tag, long nowMillis) {
    loseUpTo(tag - 1, onLost);
    endedTag = Math.max(endedTag, tag);
    Call sender = hasFlightUpTo(tag) ? inOrder.removeFirst() : inLanes.remove(tag);
    firstSafeTag = firstSafeTag == 0 && tag > lostTag ? tag : firstSafeTag;
    // Only its expiry shows that such a one in a lane was lost, and not just overtaken.
    while (!inLanes.isEmpty()
        && inLanes.oldest().tag < firstSafeTag
        && !inLanes.oldest().hasLiveCopy(nowMillis)) {
      lose(inLanes.removeOldest(), onLost);
    }
    if (sender == null) {
      return null;
    }
    long delayMillis = nowMillis - sender.sentMillis;
    limitOf(sender)
        .observe(FlightLimit.weightOf(sender), sender.sentBehindWeight, delayMillis, nowMillis);
    if (tag > resumedTag && !sender.isBatch()) {
      window.observe(sender.work(), delayMillis, nowMillis);
      lastDelayMillis = sender.isInLane ? lastDelayMillis : delayMillis;
    }
    endFlight(sender);
    return sender;
  }

  /** Returns the calls that shared the message of one that has landed, and forgets them. */
  static List<Call> takeDuplicates(Call sender) {
    List<Call> duplicates = sender.duplicates;
    if (duplicates == null) {
      return List.of();
    }
    sender.duplicates = null;
    return duplicates;
  }

  boolean isEmpty() {
    return inOrder.isEmpty() && inLanes.isEmpty();
  }

  /** Returns the most that those in flight can add to a disk. */
  long diskBytes() {
    return diskBytes;
  }

  /** See {@link Window#hasRoom}. */
  boolean hasRoom(int assuredWork) {
    return window.hasRoom(assuredWork)
        || clock.monotonicMillis() - lastCallMillis >= PERSIST_MILLIS;
  }

  /** See {@link FlightLimit#hasRoom}. */
  boolean isWithinLimit(boolean ofBulky, long aboutToLeave, long nowMillis) {
    return (ofBulky ? inLanesLimit : inOrderLimit).hasRoom(aboutToLeave, nowMillis);
  }

  /** Returns how long the last message took to land, of those that are in no lane. */
  long delayMillis() {
    return lastDelayMillis;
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
    while (!inLanes.isEmpty()) {
      lose(inLanes.removeOldest(), taker);
    }
    endedTag = sentTag;
    lostTag = sentTag;
    firstSafeTag = 0;
  }

  void forEachCall(Consumer<Call> action) {
    forEachCall(inOrder, action);
    forEachCall(inLanes.calls(), action);
  }

  private static void forEachCall(Iterable<Call> senders, Consumer<Call> action) {
    for (Call sender : senders) {
      action.accept(sender);
      if (sender.duplicates != null) {
        sender.duplicates.forEach(action);
      }
    }
  }

  private void loseUpTo(long tag, Consumer<Call> taker) {
    while (hasFlightUpTo(tag)) {
      lose(inOrder.removeFirst(), taker);
    }
  }

  private void lose(Call sender, Consumer<Call> taker) {
    endFlight(sender);
    List<Call> duplicates = takeDuplicates(sender);
    taker.accept(sender);
    duplicates.forEach(taker);
  }

  private boolean hasFlightUpTo(long tag) {
    return !inOrder.isEmpty() && inOrder.getFirst().tag <= tag;
  }

  private void endFlight(Call sender) {
    window.giveBack(windowWorkOf(sender));
    limitOf(sender).giveBack(FlightLimit.weightOf(sender));
    diskBytes -= sender.reservedDiskBytes;
    if (sender.isAmongCopies) {
      sender.isAmongCopies = false;
      copies.remove(sender, sender.operationHash());
    }
  }

  private FlightLimit limitOf(Call sent) {
    return sent.isInLane ? inLanesLimit : inOrderLimit;
  }

  /** The node's {@link BulkPace} bounds batches. */
  private static int windowWorkOf(Call call) {
    return call.isBatch() ? 0 : call.work();
  }
}
