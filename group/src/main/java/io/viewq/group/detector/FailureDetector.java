package io.viewq.group.detector;

import io.viewq.group.AwakeClock;
import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells all of a node's groups which peers it can work with: those that it hears, that hear it, and
 * that are not stuck. Of those it also tells the {@link Pace}. A wrong verdict costs time but never
 * safety. One thread makes all calls.
 *
 * <p>Peers are also each other's witnesses. Each remembers the other's last {@link Milestone} and
 * shows it in every heartbeat, so a machine that has been put back to an earlier time, with its
 * memory or without, learns that before such a peer trusts it again.
 */
public final class FailureDetector {
  /** How often the host calls {@link #tick}, which sends each peer a heartbeat. */
  public static final int TICK_MILLIS = 10;

  /**
   * The time between heartbeats that have long brought no news. See journal/decisions/idle-cost.md.
   */
  static final int IDLE_BEAT_MILLIS = 50;

  /** After this long without news a receiver allows for that. */
  private static final long ALLOWS_IDLE_MILLIS = 7_000;

  /** A sender waits longer, since the first of those heartbeats may have been lost. */
  private static final long BEGINS_IDLE_MILLIS = 8_000;

  /** A peer that has not slowed by then is of an earlier version, and would find this node late. */
  private static final long EXPECTS_IDLE_MILLIS = 8_500;

  /** Says, after a node's name, why it is {@linkplain Output#stuck stuck}. */
  public static final String STUCK = "has a stuck disk or thread";

  /** A dead peer's last heartbeat may still be on its way for this long. */
  private static final long MUTED_MILLIS = 30;

  /**
   * A stall is kept from the peers for this long. If their disks are as slow, they then find their
   * own stall first, and do not replace a sequencer that is no worse.
   */
  private static final long STUCK_UNTOLD_MILLIS = 30;

  /** A longer round trip is the echo of another process, or a silence that is judged as such. */
  private static final long LONGEST_WAY_MILLIS = 1_000;

  /**
   * A node that learns that its disk is an image ignores the peer that shows it for this long.
   * Other images meet that peer meanwhile, and are not counted in a flush that this node leads. And
   * its replicas sync the fact before the peer replaces its evidence.
   */
  static final long IMAGE_SILENCE_MILLIS = 2_000;

  /** Where the detector's heartbeats and verdicts go. Every peer starts out suspected. */
  public interface Output {
    void send(NodeId to, Heartbeat heartbeat);

    /** Names a peer that is out of contact. {@code why} goes after the node's name. */
    void suspect(NodeId node, String why);

    /** Names a peer that is in contact but stuck, or this node while it is. */
    void stuck(NodeId node);

    void trust(NodeId node);

    void healthChanged(NodeId peer, Health health);

    /** Names a peer, or this node once it is known to be slow. All start out good. */
    void paceChanged(NodeId node, Pace pace);

    /** Returns when the peer's data link last brought anything, by the monotonic clock. */
    long lastDataMillis(NodeId peer);

    /**
     * Says that this node has forgotten what it had synced. It must stop, and distrust its disk.
     */
    void foundOld(String why);

    /**
     * Says that the peer has seen this node sync more in another boot than this process found. It
     * has given no vote on that since, so it may run on, as one whose disk no group has admitted.
     */
    void foundImage(NodeId witness, String why);
  }

  private enum Verdict {
    TRUSTED,
    STUCK,
    SUSPECTED
  }

  private final NodeId self;
  private final Milestone atStart;
  private final LongSupplier syncs;
  private final PeerMilestones witnessed;
  private final Clock clock;
  private final AwakeClock awake;
  private final Output output;
  private final Paces paces;
  private final NavigableMap<NodeId, Peer> peers = new TreeMap<>();

  private Map<NodeId, String> otherSites = Map.of();
  private Health health = Health.GOOD;
  private Health told = Health.GOOD;
  private long stuckAt;
  private WaitReports waitReports = WaitReports.NONE;
  private LinkMeter meter = _ -> LinkMeter.Reading.NONE;
  private Waits waits = Waits.NONE;
  private long waitsMillis;
  private Pace ownPace = Pace.GOOD;

  /**
   * Watches the peers.
   *
   * @param atStart where this process found the node's log
   * @param syncs counts on from there
   * @param witnessed what earlier processes have seen of the peers. This one adds to it
   */
  public FailureDetector(
      NodeId self,
      Milestone atStart,
      LongSupplier syncs,
      PeerMilestones witnessed,
      Collection<NodeId> peers,
      Clock clock,
      Output output) {
    this.self = self;
    this.atStart = atStart.following(witnessed.of(self));
    this.syncs = syncs;
    this.witnessed = witnessed;
    this.clock = clock;
    this.output = output;
    awake = new AwakeClock(clock);
    paces = new Paces(clock);
    waitsMillis = clock.monotonicMillis();
    setPeers(peers);
  }

  /** Has heartbeats carry the waits of requests from now on. */
  public void setWaitReports(WaitReports waitReports) {
    this.waitReports = waitReports;
  }

  /** Judges the data links too from now on. */
  public void setLinkMeter(LinkMeter meter) {
    this.meter = meter;
  }

  /** Watches these peers from now on. No verdict is given on a former one. */
  public void setPeers(Collection<NodeId> watched) {
    for (NodeId node : peers.keySet()) {
      if (!watched.contains(node)) {
        waitReports.parted(node);
        witnessed.forget(node);
      }
    }
    peers.keySet().retainAll(watched);
    watched.forEach(node -> peers.computeIfAbsent(node, Peer::new));
  }

  /** Names the site of each peer that is at another. Its distance says nothing of either's pace. */
  public void setOtherSites(Map<NodeId, String> sites) {
    otherSites = sites;
  }

  /** Sends the heartbeats, and judges silence. */
  public void tick(Health own) {
    awake.tick();
    if (own.stuck() && !health.stuck()) {
      stuckAt = awake.now();
      output.stuck(self);
    } else if (health.stuck() && !own.stuck()) {
      output.trust(self);
    }
    health = own;
    told = own.stuck() && awake.since(stuckAt) < STUCK_UNTOLD_MILLIS ? own.unstuck() : own;
    waits = waitReports.own();
    waitsMillis = clock.monotonicMillis();
    waitReports.heard(self, atStart.process(), waits);
    peers.values().forEach(this::noteAnswered);
    peers.values().forEach(Peer::beat);
    peers.values().forEach(Peer::judgeSilence);
    judgePaces();
  }

  private void judgePaces() {
    paces.tick();
    long nowMillis = clock.monotonicMillis();
    List<PeerHealth> trusted = new ArrayList<>(peers.size());
    int atSite = 0;
    int critics = 0;
    for (Peer peer : peers.values()) {
      if (peer.measured.isTrusted()) {
        peer.samplePace(nowMillis);
        trusted.add(peer.measured);
        peer.measured.setOtherSite(otherSites.get(peer.node));
        if (!peer.measured.isAtAnotherSite()) {
          atSite++;
          critics += peer.last.findsYouSlow() ? 1 : 0;
        }
      }
    }
    paces.judge(trusted);
    peers.values().forEach(Peer::reportPace);
    Pace pace = 2 * critics > atSite ? Pace.SLOW : Pace.GOOD;
    if (pace != ownPace) {
      ownPace = pace;
      if (pace == Pace.SLOW) {
        paces.noteOwnVerdict();
      }
      output.paceChanged(self, pace);
    }
  }

  public void receive(NodeId from, Heartbeat heartbeat) {
    Peer peer = peers.get(from);
    if (peer == null) {
      return;
    }
    // An earlier process is held against the start, since this one may have synced as much again.
    Milestone seen = heartbeat.yours();
    Milestone own = seen.process() == atStart.process() ? milestone() : atStart;
    if (own.isBehind(seen)) {
      output.foundOld(
          "the machine has been put back to an earlier time: its log is at batch %d, but %s has seen it at batch %d"
              .formatted(own.syncs(), from, seen.syncs()));
    } else if (peer.exposure == null && own.isOlderCopyThan(seen) && !isAnsweredFor(seen)) {
      peer.exposure = seen;
      peer.ignoredUntil = awake.now() + IMAGE_SILENCE_MILLIS;
      output.foundImage(
          from,
          "the disk is an old image: its log ended at batch %d, but %s has seen it at batch %d"
              .formatted(own.syncs(), from, seen.syncs()));
    } else if (awake.now() >= peer.ignoredUntil) {
      peer.receive(heartbeat);
    }
  }

  /**
   * Whether the replicas have already forgotten their admissions for the loss that this shows. They
   * may have caught up since, and a peer that was away would otherwise condemn them again. The disk
   * has counted on from the image, so a lower count from after that shows a new loss.
   */
  private boolean isAnsweredFor(Milestone seen) {
    Milestone note = witnessed.of(self);
    return note.covers(seen) && !seen.isSince(note);
  }

  /** The note is kept with those of the peers, and so goes back with any later image. */
  private void noteAnswered(Peer peer) {
    Milestone exposure = peer.exposure;
    if (exposure != null && awake.now() >= peer.ignoredUntil && !isAnsweredFor(exposure)) {
      witnessed.note(self, atStart.exposedBy(exposure, witnessed.of(self)));
    }
  }

  private Milestone milestone() {
    return atStart.at(syncs.getAsLong());
  }

  /** Says that a peer's process has ended, as a closed connection and a refused one show. */
  public void refused(NodeId node) {
    Peer peer = peers.get(node);
    if (peer != null) {
      peer.died();
    }
  }

  private final class Peer {
    private final NodeId node;

    private final Repetition sent = new Repetition();
    private final Repetition received = new Repetition();

    private PeerHealth measured = new PeerHealth();
    private Pace pace = Pace.GOOD;
    private Heartbeat last =
        new Heartbeat(
            Milestone.NONE,
            0,
            0,
            false,
            false,
            Health.GOOD,
            Milestone.NONE,
            LinkReport.NONE,
            Waits.NONE);
    private long lastSentMillis;
    private long lastArrivedMillis;
    private long heardAt = Integer.MIN_VALUE;
    private long confirmedAt;
    private long mutedUntil;

    /** The milestone by which it has shown this process that its disk is an image. */
    private @Nullable Milestone exposure;

    private long ignoredUntil = Long.MIN_VALUE;
    private Verdict verdict = Verdict.SUSPECTED;

    Peer(NodeId node) {
      this.node = node;
    }

    void beat() {
      long now = clock.monotonicMillis();
      long echoMillis = last.sentMillis() + now - lastArrivedMillis;
      Heartbeat heartbeat =
          new Heartbeat(
              milestone(),
              now,
              echoMillis,
              isHeard(),
              pace.isSlow(),
              told,
              witnessed.of(node),
              new LinkReport(paces.nearestMillis()),
              waits.after(now - waitsMillis));
      boolean isDue =
          Math.floorDiv(now, IDLE_BEAT_MILLIS) != Math.floorDiv(lastSentMillis, IDLE_BEAT_MILLIS);
      if (isDue || !isIdle() || sent.isNews(heartbeat)) {
        lastSentMillis = now;
        sent.add(heartbeat);
        output.send(node, heartbeat);
      }
    }

    private boolean isIdle() {
      long millis = Math.min(sent.millis(), received.millis());
      return millis >= BEGINS_IDLE_MILLIS
          && (millis < EXPECTS_IDLE_MILLIS || !received.isAtFullRate());
    }

    /** Returns how much later than a tick after its last heartbeat the peer may send the next. */
    private long allowanceMillis() {
      return received.millis() >= ALLOWS_IDLE_MILLIS ? IDLE_BEAT_MILLIS - TICK_MILLIS : 0;
    }

    /** Counts the heartbeats that the peer may leave out as if they had come. */
    void samplePace(long nowMillis) {
      long ticks = (nowMillis - lastArrivedMillis) / TICK_MILLIS;
      long excusedMillis = Math.min(allowanceMillis(), ticks * TICK_MILLIS);
      long dataMillis = output.lastDataMillis(node);
      if (excusedMillis > 0) {
        dataMillis = Math.max(dataMillis, lastArrivedMillis + excusedMillis);
      }
      paces.sample(measured, dataMillis, last.echoMillis() + excusedMillis, meter.read(node));
    }

    void reportPace() {
      if (pace != measured.pace()) {
        pace = measured.pace();
        output.paceChanged(node, pace);
      }
    }

    /** Its last heartbeat must not revive it. */
    void died() {
      mutedUntil = awake.now() + MUTED_MILLIS;
      suspect("closed its connections");
    }

    void receive(Heartbeat heartbeat) {
      if (heartbeat.own().process() != last.own().process()) {
        suspect("restarted");
        measured = new PeerHealth(); // It may have been mended, or moved.
      } else if (heartbeat.sentMillis() < last.sentMillis()
          || heartbeat.own().isBehind(last.own())
          || awake.now() < mutedUntil) {
        return;
      }
      if (heartbeat.hearsYou()) {
        // So a new process has been shown how far the last one came.
        witnessed.note(node, heartbeat.own());
      }
      if (!heartbeat.health().equals(last.health())) {
        output.healthChanged(node, heartbeat.health());
      }
      boolean wasHeard = isHeard();
      last = heartbeat;
      received.add(heartbeat);
      lastArrivedMillis = clock.monotonicMillis();
      heardAt = awake.now();
      measured.heard(paces.now());
      measured.setReport(
          heartbeat.links(), heartbeat.health().starved() ? Leeway.STARVED : Leeway.USUAL);
      // It has been on its way for no longer than the round trip.
      long roundTripMillis = lastArrivedMillis - heartbeat.echoMillis();
      long wayMillis = Math.clamp(roundTripMillis, 0, LONGEST_WAY_MILLIS);
      waitReports.heard(node, heartbeat.own().process(), heartbeat.waits().after(wayMillis));
      if (heartbeat.hearsYou()) {
        // That it does not hear this node counts only as time passes: this node may have been
        // paused.
        confirmedAt = heardAt;
        measured.sampleRoundTrip(roundTripMillis, paces.now());
        confirm(heartbeat.health().stuck() ? Verdict.STUCK : Verdict.TRUSTED);
      }
      if (!wasHeard) {
        beat();
      }
    }

    void judgeSilence() {
      if (verdict != Verdict.SUSPECTED && awake.since(confirmedAt) > suspicionMillis()) {
        measured.noteLongSilence();
        suspect(isHeard() ? "stopped hearing " + self : "went silent");
      }
    }

    private boolean isHeard() {
      return awake.since(heardAt) <= suspicionMillis();
    }

    private long suspicionMillis() {
      return Math.max(measured.suspicionMillis(), paces.ownStallMillis()) + allowanceMillis();
    }

    void suspect(String why) {
      if (verdict != Verdict.SUSPECTED) {
        verdict = Verdict.SUSPECTED;
        measured.setTrusted(false, paces.now());
        output.suspect(node, why);
      }
    }

    private void confirm(Verdict next) {
      if (verdict != next) {
        verdict = next;
        measured.setTrusted(next == Verdict.TRUSTED, paces.now());
        if (next == Verdict.STUCK) {
          output.stuck(node);
        } else {
          output.trust(node);
        }
      }
    }
  }
}
