package io.viewq.state.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.View;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.state.compatibility.Machine.Verdict;
import io.viewq.state.tasks.Dice;
import io.viewq.state.tasks.EntryLimits;
import io.viewq.state.tasks.LogVersion;
import io.viewq.state.tasks.VerbTally;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/** One seed's log, delivered to a {@link MachinePair}. */
final class MixedGroupRun {
  private static final int ENTRIES = 250;
  private static final long LONG_MILLIS = 1_000_000;
  private static final int ANCIENT_WRITES = 100;
  private static final int MOST_CHEAP_WRITES = 60;

  /** A message, with its request, or the default instance if it is the group's own. */
  private record Sent(Request request, byte[] message) {
    Sent(byte[] message) {
      this(Request.getDefaultInstance(), message);
    }
  }

  private record OperationId(String session, long seq) {}

  private final Dice dice;
  private final boolean isAtLevel3;
  private final Set<String> seen;
  private final EntryLimits limits;
  private final ControlLog log;
  private final MachinePair pair;
  private final Map<String, ZoneClients> zones = new LinkedHashMap<>();
  private final int percentTimers;
  private final int percentRestarts;

  /** Messages that are late, were deferred, or will be repeated. */
  private final Queue<Sent> toCome = new ArrayDeque<>();

  private final Map<OperationId, Request> running = new HashMap<>();
  private final ReadEvents.Builder feed = ReadEvents.newBuilder();

  /**
   * Runs many seeds, and returns all that they came to see. {@code -Dviewq.modelSeeds=N} runs more,
   * and {@code -Dviewq.firstSeed=N} others.
   */
  static Set<String> runSeeds(int seeds, ReleaseClasses release, LogVersion version)
      throws ReflectiveOperationException {
    VerbTally tally = new VerbTally();
    Set<String> seen = new HashSet<>();
    long first = Long.getLong("viewq.firstSeed", 0);
    for (long seed = first; seed < first + Long.getLong("viewq.modelSeeds", seeds); seed++) {
      try {
        new MixedGroupRun(seed, release.newMachine(), version, tally, seen).run();
      } catch (RuntimeException | Error e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
    tally.assertSuccessOf(VerbTally.OF_ONE_TASK);
    tally.assertSuccessOf(VerbTally.OF_MANY_TASKS);
    assertThat(seen)
        .contains("DEFERRED", "EXPIRED", "BEGUN", "RUNNING", "REQUEUES_USED_UP", "replay")
        .contains("parent", "child", "surrender", "restore")
        .contains("event OVERDUE", "event UNBLOCKED", "event DEAD", "event CANCEL_REQUESTED")
        .contains("OPERATION_MISMATCH", "OPERATION_ABORTED", "OPERATION_EXPIRED", "OUT_OF_ORDER")
        .contains("SESSION_SUPERSEDED", "GENERATION_MISMATCH", "FORBIDDEN", "UNAUTHENTICATED")
        .doesNotContain("MALFORMED");
    return seen;
  }

  /** Takes where to note the verbs that succeed, and all else that the run comes to see. */
  private MixedGroupRun(
      long seed, Machine released, LogVersion version, VerbTally tally, Set<String> seen) {
    isAtLevel3 = version.isAtLeast(LogVersion.V8);
    this.dice = new Dice(seed);
    this.seen = seen;
    limits =
        dice.chance(10)
            ? EntryLimits.DEFAULT
            : new EntryLimits(dice.below(3), dice.below(6), 1 + dice.below(dice.oneOf(12, 60)));
    Machine.Settings settings =
        new Machine.Settings(
            /* retryWindowMillis= */ dice.chance(25) ? 1_000 + dice.below(2_000) : LONG_MILLIS,
            /* keepFinishedMillis= */ dice.chance(25) ? dice.below(300) : LONG_MILLIS,
            limits.lanesPerLock(),
            limits.lanesPerEntry(),
            limits.workPerZone());
    pair = new MachinePair(dice, settings, released, version);
    String longZone = "wh01-" + "z".repeat(Limits.NAME_BYTES - 5);
    List<String> names =
        List.of(dice.chance(20) ? longZone : "wh01-a", ControlLog.SITE + "-a", "wh01-b")
            .subList(0, dice.oneOf(1, 2, 3));
    names.forEach(name -> zones.put(name, new ZoneClients(name, dice, limits, tally)));
    if (isAtLevel3) {
      zones.values().forEach(ZoneClients::useLevel3);
    }
    log = new ControlLog(dice, version, names);
    percentRestarts = dice.oneOf(0, 1, 1, 5);
    percentTimers = dice.oneOf(3, 10, 25);
  }

  private void run() {
    pair.deliverView(log.nextView(View.Cause.FOUNDED));
    if (!isAtLevel3 && dice.chance(25)) {
      inheritHistory();
    } else {
      deliver(List.of(new Sent(log.rise())));
    }
    for (int entry = 0; entry < ENTRIES; entry++) {
      dice.sometimes(percentRestarts, pair::restart);
      switch (dice.below(400)) {
        case 0, 1 -> pair.deliverView(log.nextView(View.Cause.FAILOVER));
        case 2 -> pair.deliverView(log.nextView(View.Cause.RESUMED));
        case 3 -> recoverOrRestore();
        case 4, 5, 6 -> deliver(List.of(new Sent(log.map())));
        case 7, 8 -> split();
        default -> deliver(ordinaryEntry());
      }
      dice.sometimes(30, () -> pair.read(someZone().read(), log.nowMillis() + dice.below(3)));
    }
  }

  /** The rise converts nothing, so level 2 goes on from the rows and jobs of earlier releases. */
  private void inheritHistory() {
    boolean isAncient = dice.chance(50);
    if (isAncient) {
      pair.leaveToRelease(4);
      seen.add("version 4");
      for (int i = 0; i < ANCIENT_WRITES; i++) {
        deliver(List.of(send(someZone().ancientWrite(i), /* isProbe= */ false)));
      }
    }
    if (!isAncient || dice.chance(25)) {
      pair.leaveToRelease(6);
      seen.add("version 6");
      for (int left = dice.below(100); left > 0; left--) {
        deliver(ordinaryEntry());
      }
    }
    deliver(List.of(new Sent(log.rise())));
    pair.join();
  }

  /** Only the rows show how far a purge has got. */
  private void split() {
    deliver(List.of(new Sent(log.split())));
    for (int left = dice.below(4); left > 0; left--) {
      deliver(List.of(new Sent(log.timer())));
      pair.restart();
    }
  }

  private void recoverOrRestore() {
    if (!log.involvesSites() && dice.chance(30)) {
      pair.restore(log.nextView(View.Cause.RESTORED));
      pair.deliverView(log.nextView(isAtLevel3 ? View.Cause.NEW_ERA : View.Cause.FOUNDED));
      seen.add("restore");
    } else {
      pair.deliverView(log.nextView(isAtLevel3 ? View.Cause.NEW_ERA : View.Cause.RECOVERED));
    }
    if (isAtLevel3) {
      deliver(List.of(new Sent(log.map())));
    }
  }

  private List<Sent> ordinaryEntry() {
    List<Sent> entry = new ArrayList<>();
    for (int left = dice.oneOf(1, 1, 2, 4, 10); left > 0; left--) {
      entry.add(nextMessage());
    }
    // Where these begin to be deferred shows how much work the entry was charged.
    if (limits.workPerZone() <= MOST_CHEAP_WRITES && dice.chance(20)) {
      ZoneClients zone = zones.getOrDefault(entry.getLast().request().getZone(), someZone());
      for (int left = limits.workPerZone(); left > 0; left--) {
        entry.add(send(zone.cheapWrite(), /* isProbe= */ false));
      }
    }
    return entry;
  }

  private Sent nextMessage() {
    ZoneClients zone = someZone();
    if (dice.chance(percentTimers)) {
      return new Sent(log.timer());
    } else if (!toCome.isEmpty() && dice.chance(25)) {
      return toCome.remove();
    } else if (isAtLevel3 && dice.chance(2)) {
      return send(log.resume(), /* isProbe= */ false);
    } else if (dice.chance(1)) {
      return new Sent(
          dice.chance(50) ? log.revocations() : log.leaseNotice(zone.zone, zone.recentClaim()));
    }
    Request.Builder request = zone.next();
    dice.sometimes(3, () -> request.setBearer(log.bearer()));
    Sent sent = send(request, request.getWrite().hasClaim() && dice.chance(30));
    if (dice.chance(10)) {
      toCome.add(sent);
      return dice.chance(50) ? sent : nextMessage();
    }
    return sent;
  }

  private Sent send(Request.Builder request, boolean isProbe) {
    long nowMillis = log.elapsedMillis();
    long seq = request.getWrite().getSeq();
    Machine.Timing timing =
        new Machine.Timing(
            /* askedMillis= */ Math.max(0, nowMillis - dice.oneOf(0, 0, 50, 400)),
            /* expiresMillis= */ nowMillis + (dice.chance(3) ? 20 : 4_000),
            /* follows= */ seq > 1 && dice.chance(3) ? seq - 1 : 0,
            log.wallOffsetMillis());
    return new Sent(request.build(), pair.messageFor(request.build(), isProbe, timing));
  }

  /** The first zone, which the group always keeps, gets most of the requests. */
  private ZoneClients someZone() {
    List<ZoneClients> all = List.copyOf(zones.values());
    ZoneClients zone = dice.oneOf(all);
    return dice.chance(log.isSplitOff(zone.zone) ? 95 : 40) ? all.getFirst() : zone;
  }

  private void deliver(List<Sent> sent) {
    MachinePair.Entry entry =
        pair.deliver(
            sent.stream().map(Sent::message).toList(),
            log.nextEntry(sent.size()),
            log::followsChild);
    for (int i = 0; i < sent.size(); i++) {
      learn(sent.get(i), entry.answers().get(i));
    }
    for (MachinePair.Ended ended : entry.ended()) {
      learn(running.remove(new OperationId(ended.session(), ended.seq())), ended.reply());
    }
    entry.children().forEach(it -> seen.add(log.followsChild(it) ? "child" : "parent"));
    entry.surrendered().forEach(_ -> seen.add("surrender"));
    readEvents();
  }

  private void learn(Sent sent, MachinePair.Answer answer) {
    seen.add(answer.verdict().name());
    seen.add(answer.reply().getKindCase().name());
    Write write = sent.request().getWrite();
    if (answer.verdict() == Verdict.BEGUN) {
      running.put(new OperationId(write.getSession(), write.getSeq()), sent.request());
    } else if (answer.verdict() == Verdict.DEFERRED && !ZoneClients.isCheap(write)) {
      dice.sometimes(70, () -> toCome.add(sent));
    } else if (answer.verdict() == Verdict.DONE && zones.containsKey(sent.request().getZone())) {
      learn(sent.request(), answer.reply());
    }
  }

  private void learn(Request request, Reply reply) {
    seen.add(reply.getReplayed() ? "replay" : reply.getFailure().getCode().name());
    zones.get(request.getZone()).learn(request, reply);
  }

  private void readEvents() {
    Reply reply;
    do {
      reply = pair.read(Request.newBuilder().setReadEvents(feed).build(), log.nowMillis());
      for (Event event : reply.getEvents().getEventsList()) {
        seen.add("event " + event.getKind().name());
        zones.get(event.getZone()).learn(event);
      }
      // A split, a recovery or a new site can void the cursor.
      var _ = reply.hasEvents() ? feed.setAfter(reply.getEvents().getNext()) : feed.clearAfter();
    } while (reply.getEvents().getMore());
  }
}
