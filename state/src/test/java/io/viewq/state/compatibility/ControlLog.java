package io.viewq.state.compatibility;

import io.viewq.group.Checkpoint;
import io.viewq.group.Epoch;
import io.viewq.group.NodeId;
import io.viewq.group.Roster;
import io.viewq.group.View;
import io.viewq.protocol.ZoneChoice;
import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resume;
import io.viewq.state.LogMessage;
import io.viewq.state.Ordered;
import io.viewq.state.access.Revocation;
import io.viewq.state.access.RevokedTokens;
import io.viewq.state.tasks.Dice;
import io.viewq.state.tasks.Hold;
import io.viewq.state.tasks.LogVersion;
import io.viewq.state.tasks.RequeuesDue;
import io.viewq.state.tasks.WallClock;
import io.viewq.state.zones.ZoneHandover;
import io.viewq.state.zones.ZoneSet;
import io.viewq.state.zones.ZoneSplit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Draws all that a group logs by itself: times, views, timers, revocations and maps. */
final class ControlLog {
  /** The site that may take zones away. */
  static final String SITE = "wh02";

  private static final long TAG = 1;
  private static final long WALL_MILLIS = 1_800_000_000_000L;
  private static final int ERA_SHIFT = 30;
  private static final int BEARERS = 30;
  private static final List<NodeId> MEMBERS = List.of(new NodeId(1));

  private final Dice dice;
  private final LogVersion version;
  private final List<String> zones;
  private Checkpoint checkpoint = Checkpoint.ORIGIN;
  private long era;
  private long downtimeMillis;

  // What the map says of the group. It keeps the first of the zones through every split.
  private long mapVersion;
  private Map<String, ZoneHandover> cessions = Map.of();
  private final List<ZoneSplit> splits = new ArrayList<>();
  private int followedChild;

  ControlLog(Dice dice, LogVersion version, List<String> zones) {
    this.version = version;
    this.dice = dice;
    this.zones = zones;
  }

  long nowMillis() {
    return checkpoint.timeMillis();
  }

  long elapsedMillis() {
    return checkpoint.elapsedMillis();
  }

  long wallOffsetMillis() {
    return dice.chance(10) ? WALL_MILLIS + downtimeMillis + dice.below(200) : WallClock.NO_OFFSET;
  }

  boolean isSplitOff(String zone) {
    return share(splits).isSplitOff(zone);
  }

  boolean followsChild(int group) {
    return group == followedChild;
  }

  boolean involvesSites() {
    return mapVersion > 0;
  }

  Checkpoint nextEntry(int messages) {
    int mostMillis = dice.below(300) == 0 ? 100_000 : dice.oneOf(1, 1, 10, 10, 100);
    if (version.isAtLeast(LogVersion.V8) && dice.chance(2)) {
      mostMillis = 3_000; // A kept lock is looked at again after a second.
    }
    return advance(messages, dice.below(mostMillis), checkpoint.views());
  }

  Checkpoint nextView(View.Cause cause) {
    if (cause == View.Cause.RECOVERED
        || cause == View.Cause.RESTORED
        || cause == View.Cause.NEW_ERA) {
      era = Math.max(era + 1, WALL_MILLIS / 1_000);
    }
    long outageMillis =
        cause == View.Cause.RESUMED ? dice.oneOf(List.of(3_000L, 8_000L, Long.MAX_VALUE)) : 0;
    downtimeMillis += outageMillis == Long.MAX_VALUE ? dice.below(20_000) : 0;
    View view =
        new View(
            checkpoint.view().map(View::id).orElse(0L) + 1,
            checkpoint.index() + 1,
            new Epoch(era << ERA_SHIFT, 0),
            MEMBERS.getFirst(),
            MEMBERS,
            Roster.vacant(MEMBERS),
            cause,
            "a test",
            /* founded= */ true,
            outageMillis,
            downtimeMillis);
    return advance(
        1,
        dice.below(50),
        List.of(new Checkpoint.DeliveredView(view, checkpoint.position() + 1, 0)));
  }

  /** It is in the version before, since a group sends that until it has risen. */
  byte[] rise() {
    byte[] message = LogMessage.encode(new Ordered.Level(version, TAG, version.level));
    message[0]--;
    return message;
  }

  /** Ends the quarantine of the present era or, rarely, of another, in some or all zones. */
  Request.Builder resume() {
    String prefix = dice.chance(70) ? "" : dice.oneOf(List.of("wh0", SITE, dice.oneOf(zones)));
    return Request.newBuilder()
        .setResume(
            Resume.newBuilder()
                .setEra(dice.chance(90) ? Math.max(1, era) : 1)
                .setZonePrefix(prefix));
  }

  byte[] timer() {
    long requeuesMillis = dice.chance(70) ? nowMillis() : earlier();
    return LogMessage.encode(
        new Ordered.Timer(
            version,
            TAG,
            /* leasesDueByMillis= */ dice.chance(80) ? nowMillis() : earlier(),
            /* graceEndMillis= */ dice.chance(3) ? nowMillis() + dice.below(300) : 0,
            /* mostRequeues= */ dice.oneOf(1, 3, Integer.MAX_VALUE, Integer.MAX_VALUE),
            new RequeuesDue(
                requeuesMillis,
                dice.chance(15)
                    ? Map.of(
                        RequeuesDue.hashOf(dice.oneOf(zones)), Math.min(requeuesMillis, earlier()))
                    : Map.of()),
            /* firstKeptEvent= */ dice.chance(10) ? dice.below(1_000) : 0,
            wallOffsetMillis(),
            /* mayPurge= */ dice.chance(50)));
  }

  byte[] leaseNotice(String zone, ClaimedTask held) {
    Hold hold = new Hold(held.getId(), held.getToken());
    return LogMessage.encode(new Ordered.LeaseNotice(version, TAG, zone, hold));
  }

  /** Returns one of the tokens that {@link #revocations} may revoke. */
  Bearer bearer() {
    int number = 1 + dice.below(BEARERS);
    return Bearer.newBuilder()
        .setToken(number)
        .setScope(Revocation.scopeOf(/* key= */ number % 10, /* expirySecond= */ number))
        .setName(version.isAtLeast(LogVersion.V8) ? BEARERS + number / 2 : 0)
        .build();
  }

  byte[] revocations() {
    Bearer bearer = bearer();
    Revocation revocation =
        dice.oneOf(
            List.of(
                new Revocation(bearer.getToken(), 0),
                new Revocation(bearer.getToken(), bearer.getScope()),
                Revocation.ofKey(1 + dice.below(9)),
                Revocation.ofExpiredBy(1 + dice.below(5))));
    if (bearer.getName() != 0 && dice.chance(30)) {
      revocation = Revocation.ofName(bearer.getName(), WALL_MILLIS / 1_000);
    }
    return LogMessage.encode(
        new Ordered.Revocations(
            version, TAG, dice.chance(80) ? era : -1, RevokedTokens.of(Stream.of(revocation))));
  }

  /** Repeats the map, or changes what it says of the site. */
  byte[] map() {
    if (dice.chance(60)) {
      // Only after a recovery does a group hear of a cession that it has not made itself.
      ZoneHandover.State state =
          dice.oneOf(
              List.of(
                  ZoneHandover.State.ASKED,
                  ZoneHandover.State.CALLED_OFF,
                  ZoneHandover.State.MADE));
      cessions = Map.of(SITE, new ZoneHandover(++mapVersion, state));
    }
    return mapWith(splits);
  }

  /** Returns a map with a new split. An entry may have only one, and no other map. */
  byte[] split() {
    ZoneChoice choice =
        new ZoneChoice(dice.chance(70) ? List.of(dice.oneOf(zones)) : List.of(), dice.below(100));
    int child = 100 + splits.size();
    boolean staysWithChild = choice.has(zones.getFirst());
    // A recovery may have lost the split, whose child then has served, or was started empty.
    ZoneSplit asked =
        new ZoneSplit(
            ++mapVersion,
            choice,
            /* isChild= */ false,
            /* forkInto= */ staysWithChild || dice.chance(85) ? child : 0,
            /* hasChildServed= */ dice.chance(20));
    byte[] message = mapWith(Stream.concat(splits.stream(), Stream.of(asked)).toList());
    splits.add(asked.made(staysWithChild));
    followedChild = staysWithChild ? child : 0;
    return message;
  }

  private byte[] mapWith(List<ZoneSplit> wanted) {
    return LogMessage.encode(new Ordered.Zones(version, TAG, era, share(wanted)));
  }

  private ZoneSet share(List<ZoneSplit> some) {
    return new ZoneSet("", 0, 1, Set.of(), cessions, some);
  }

  private long earlier() {
    return Math.max(0, nowMillis() - dice.below(500));
  }

  private Checkpoint advance(int positions, long millis, List<Checkpoint.DeliveredView> views) {
    checkpoint =
        new Checkpoint(
            checkpoint.index() + 1,
            checkpoint.position() + positions,
            nowMillis() + millis,
            0,
            views);
    return checkpoint;
  }
}
