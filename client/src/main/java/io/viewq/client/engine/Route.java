package io.viewq.client.engine;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;

import io.viewq.client.io.EventLoop;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses among the nodes that can serve one group. */
final class Route {
  private static final long AVOID_MILLIS = 2_000;
  private static final int OTHER_OPINIONS = 4;

  /** With this many requests under way, the sequencer's work per request counts more than a hop. */
  private static final int CROWD = 256;

  /** A session that changes node may have its pipelined operations refused, so that stays rare. */
  private static final long CROWDED_MILLIS = 2_000;

  private final List<Link> seeds;
  private final boolean keepsStandby;
  // A node can fail one group, by being out of its view, and serve the others well.
  private final Map<Link, Long> avoidedUntil = new HashMap<>();
  private final DialPace pace;
  private List<Link> replicas = Collections.emptyList();
  private @Nullable Link sequencer;
  // It lost the role for a reason, and may go on answering, but slowly.
  private @Nullable Link formerSequencer;
  private @Nullable Link lastServer;
  private int sequencerNumber;
  private int underWay;
  private long looksBeyondUntil = Long.MIN_VALUE;
  private long crowdedUntil = Long.MIN_VALUE;

  final StandbySite standbySite;
  long usedAt;
  int mapVersion;

  /** {@code nextOther} gives, in turn, the nodes that a route does not know, or null. */
  Route(List<Link> seeds, boolean keepsStandby, Function<Route, @Nullable Link> nextOther) {
    this.standbySite = new StandbySite(() -> nextOther.apply(this));
    this.seeds = seeds;
    this.pace = new DialPace(seeds);
    this.keepsStandby = keepsStandby;
  }

  void setReplicas(List<Link> replicas) {
    this.replicas = replicas;
  }

  boolean hasReplica(Link link) {
    return replicas.contains(link);
  }

  /** Whether it dials that node anyway when the others fail. */
  boolean knows(Link link) {
    return hasReplica(link) || seeds.contains(link) || standbySite.hasNode(link);
  }

  int sequencerNumber() {
    return sequencerNumber;
  }

  void setSequencer(int number, @Nullable Link link) {
    if (sequencer != null && !sequencer.equals(link)) {
      formerSequencer = sequencer;
    }
    sequencerNumber = number;
    sequencer = link;
  }

  void countUnderWay(int change) {
    underWay += change;
  }

  /**
   * Like {@link #chooseReady}, but deals a crowd of sessions over all the replicas. Each replica
   * applies every operation, but only one admits and answers it, and that is half of a busy group's
   * work.
   */
  @Nullable Link chooseReadyFor(String session, long now) {
    if (underWay >= CROWD) {
      crowdedUntil = now + CROWDED_MILLIS;
    }
    if (now < crowdedUntil && !replicas.isEmpty()) {
      Link dealt = replicas.get(Math.floorMod(session.hashCode(), replicas.size()));
      if (isPromising(dealt)) {
        dealt.want();
      }
      if (isReady(dealt)) {
        return dealt;
      }
    }
    return chooseReady();
  }

  /** Returns the best node that is connected and has nothing against it, if there is one. */
  @Nullable Link chooseReady() {
    if (sequencer != null && isReady(sequencer)) {
      return sequencer;
    }
    // Another node is one hop slower, which is better than waiting for a handshake that may hang.
    Link ready = readyStandIn();
    if (ready != null) {
      warmUp(Link::wantEventually);
    }
    return ready;
  }

  private @Nullable Link readyStandIn() {
    Link other = standIn(link -> isReady(link) && !link.equals(formerSequencer));
    return other != null ? other : standIn(this::isReady);
  }

  private @Nullable Link standIn(Predicate<Link> fits) {
    // A node that speaks again after a silence has yet to catch up, so what works is kept.
    if (lastServer != null && hasReplica(lastServer) && fits.test(lastServer)) {
      return lastServer;
    }
    return shunsSeeds() ? first(replicas, fits) : first(fits);
  }

  /**
   * With no node ready, returns the least poor one, though it may take a new connection. Null if
   * all have just refused one.
   */
  @Nullable Link chooseAny() {
    warmUp(Link::want);
    Link opening = first(link -> link.isOpen() && isPromising(link));
    if (opening == null && !mayDial()) {
      return chooseOpen(); // Warming up has dialled the last one that was allowed.
    }
    Link promising = opening != null ? opening : pace.choose(sequencer, nextToDial());
    return promising != null ? promising : leastBad(Link::isAvailable);
  }

  /** Takes the nodes in turn, or those that fail slowly would keep the others from theirs. */
  private @Nullable Link nextToDial() {
    Link wayIn = seedThatServed();
    return wayIn != null && isPromising(wayIn)
        ? wayIn
        : replicasAndSeeds()
            .filter(this::isPromising)
            .min(comparingLong(Link::failedAt))
            .orElse(null);
  }

  /** Keeps open the seed that serves while no replica can be reached, such as a balancer. */
  void keepOnlyWayIn() {
    Link wayIn = seedThatServed();
    if (wayIn != null && wayIn.isAvailable() && first(replicas, Link::isEstablished) == null) {
      wayIn.wantEventually();
    }
  }

  private @Nullable Link seedThatServed() {
    return lastServer != null && !hasReplica(lastServer) && seeds.contains(lastServer)
        ? lastServer
        : null;
  }

  /** Returns that many other seeds at most, the healthiest first. */
  List<Link> seedsBesides(Link asked, int count) {
    return seeds.stream()
        .filter(link -> !link.equals(asked) && link.isAvailable())
        .sorted(comparing(Link::isFailing))
        .limit(count)
        .collect(Collectors.toList());
  }

  /** Likewise, among the connections that there are, and if it can be, past their handshakes. */
  @Nullable Link chooseOpen() {
    replicas.forEach(Link::hurry);
    boolean shunsSeeds = shunsSeeds();
    Link established = leastBad(link -> link.isEstablished() && (!shunsSeeds || hasReplica(link)));
    return established != null ? established : leastBad(Link::isOpen);
  }

  /** Returns until when a handshake with one of the nodes waited for its turn in this process. */
  long heldUpUntil() {
    return replicasAndSeeds().mapToLong(Link::heldUpUntil).max().orElse(0);
  }

  /** Counts the connections that a node may be working on. */
  int openLinks() {
    return (int) reachableOpenLinks().count();
  }

  private Stream<Link> reachableOpenLinks() {
    return replicasAndSeeds().filter(link -> link.isOpen() && !link.isUnreachable());
  }

  /** Whether another connection may be opened now. */
  boolean mayDial() {
    return pace.allowsAnother(replicas, reachableOpenLinks().collect(Collectors.toList()));
  }

  /** Returns until when a late answer is no reason to turn to another node, after all were down. */
  long patientUntil() {
    Link only = pace.wereReturning() ? first(Link::isOpen) : null;
    return only != null
            && only.isConnected()
            && first(it -> it.isOpen() && !it.equals(only)) == null
        ? pace.patientUntil(only)
        : Long.MIN_VALUE;
  }

  /** Returns how long it is at least until {@link #mayDial}. */
  long millisUntilDial() {
    return pace.millisUntilDial();
  }

  /** Whether a link for which no request waits may be opened, or kept open. */
  private boolean mayBeSpare(Link link) {
    return link.isOpen() || (!pace.areReturning(replicas) && (isHeard() || mayDial()));
  }

  /** Asks the silent nodes for a sign of life, which tells a view change from their death. */
  void pingSilent() {
    replicasAndSeeds().filter(Link::isSilent).forEach(Link::ping);
  }

  /** Whether every connection has left a ping unanswered for that long. */
  boolean isUnheardFor(long millis) {
    return first(link -> link.isOpen() && !link.isUnreachable() && !link.isUnheardFor(millis))
        == null;
  }

  /** Has another replica send word if the node that holds a waiting claim seems silent. */
  void watchFromElsewhere(Link holder) {
    Link other = first(replicas, link -> !link.equals(holder) && isReady(link));
    if (other != null) {
      other.askForWordOf(holder);
    }
  }

  /** Whether some node talks. */
  boolean isHeard() {
    return first(link -> link.isEstablished() && !link.isSilent()) != null;
  }

  /**
   * Probes the next node that is out of reach, if every connection has ignored a ping for that
   * long. If there is no node left to dial, a silent connection makes way for a new one.
   */
  void probe(long silentMillis) {
    if (first(link -> link.isConnected() && !link.isUnheardFor(silentMillis)) != null) {
      return;
    }
    // Behind a balancer the replicas' own addresses are out of reach for good.
    List<Link> ways =
        first(replicas, Link::wasReached) == null
            ? seeds
            : replicasAndSeeds().collect(Collectors.toList());
    Optional<Link> next =
        ways.stream().filter(Link::isOutOfReach).min(comparingLong(Link::probedAt));
    if (next.isPresent()) {
      next.get().probe();
    } else if (ways.stream().allMatch(Link::isOpen) && !pace.areReturning(replicas)) {
      ways.stream().max(comparingLong(Link::owedMillis)).ifPresent(Link::redialIfUnheard);
    }
  }

  /**
   * Gives up the other attempts to connect, now that one has succeeded. When the network returns to
   * a whole fleet, each would become a handshake.
   */
  void settleFor(Link reached) {
    if (!isHeard() && (hasReplica(reached) || seeds.contains(reached))) {
      avoidedUntil.remove(reached);
      replicasAndSeeds().filter(Link::isUnreachable).forEach(Link::close);
    }
  }

  /** Connects to another node unless one is ready, and returns whether one is. */
  boolean findReady() {
    if (hasReadyNode()) {
      return true;
    }
    if (first(link -> link.isOpen() && isPromising(link)) == null) {
      Link next = sequencer != null && isPromising(sequencer) ? sequencer : unopenedStandby();
      if (next != null) {
        next.want();
      }
    }
    return false;
  }

  boolean hasReadyNode() {
    return first(this::isReady) != null;
  }

  /** Whether there is a node against which nothing is known, and which may be tried now. */
  boolean hasPromisingNode() {
    return hasReadyNode() || (first(this::isPromising) != null && mayDial());
  }

  Rejections rejections() {
    return new Rejections(
        replicas, seeds, replicasAndSeeds().collect(Collectors.toList()), standbySite);
  }

  void avoid(Link link) {
    avoidedUntil.put(link, EventLoop.now() + AVOID_MILLIS);
  }

  /**
   * Avoids a node that cannot serve the group. If it is the only one that can be reached, its
   * address may lead to others too, but only on a new connection.
   */
  void turnFrom(Link link) {
    avoid(link);
    boolean isOnlyWayIn =
        link.isGiven() && first(replicas, Link::isEstablished) == null && !hasReadyNode();
    if (isOnlyWayIn && link.redial()) {
      avoidedUntil.remove(link);
    }
  }

  /** Avoids a node that answered, but with gaps, and connects to others for the next request. */
  void lookBeyond(Link link) {
    List<Link> others = seedsBesides(link, OTHER_OPINIONS);
    if (others.isEmpty()) {
      turnFrom(link);
    } else {
      avoid(link);
      others.forEach(Link::want);
      looksBeyondUntil = EventLoop.now() + AVOID_MILLIS;
    }
  }

  /** Whether a request should wait for those connections, rather than use the one that there is. */
  boolean looksBeyond() {
    return EventLoop.now() < looksBeyondUntil;
  }

  void onServedBy(Link link) {
    avoidedUntil.remove(link);
    lastServer = link;
    pace.onServed(replicas);
  }

  /** Opens, or keeps open, the links to the sequencer and to a standby. */
  void warmUp(Consumer<Link> want) {
    if (sequencer != null && sequencer.isAvailable() && mayBeSpare(sequencer)) {
      want.accept(sequencer);
    }
    if (keepsStandby) {
      Link standby = standby();
      if (standby != null && mayBeSpare(standby)) {
        want.accept(standby);
      }
    }
  }

  /** Whether it should have two connections, and has one. */
  boolean lacksStandby() {
    return keepsStandby && first(replicas, Link::isEstablished) != null && openLinks() == 1;
  }

  /** Dials a second replica if only one is left that talks, and returns whether it did. */
  boolean replaceStandby() {
    Predicate<Link> isLeft =
        link ->
            link.isOpen()
                && !link.isLeaving()
                && !(link.isSilent() && link.owedMillis() >= StandbyTimer.EARLIEST_MILLIS);
    if (!keepsStandby
        || replicas.stream().filter(isLeft).count() != 1
        || first(replicas, isLeft.and(Link::isEstablished)) == null) {
      return false;
    }
    boolean needsSequencer =
        sequencer != null && !sequencer.isOpen() && !sequencer.hasFailedLately();
    Link next = needsSequencer ? sequencer : unopenedStandby();
    if (next == null || !mayBeSpare(next)) {
      return false;
    }
    next.want();
    return true;
  }

  /**
   * Keeps two connections until the sequencer's is made. That may be put off for longer than an
   * unwanted one lasts, and a failure in between would find the client with no standby.
   */
  void keepStandIns() {
    if (keepsStandby && sequencer != null && !sequencer.isEstablished()) {
      Link standby = standby();
      Link second = first(replicas, link -> !link.equals(standby) && link.isEstablished());
      if (second != null) {
        second.keepThroughTidy();
      }
    }
  }

  /**
   * Goes back, in time, to the standby that this client drew. Otherwise a fleet's standbys would
   * gather on the nodes that have failed least, or have stood in as sequencers, and fail together.
   */
  void restoreStandby() {
    Link drawn = first(replicas, link -> !link.equals(sequencer));
    if (keepsStandby && drawn != null && !drawn.hasFailedLately() && mayBeSpare(drawn)) {
      drawn.wantEventually();
    }
  }

  /** One that is late keeps its place, or each hiccup would cost the whole fleet a handshake. */
  private @Nullable Link standby() {
    Predicate<Link> open = link -> !link.equals(sequencer) && link.isOpen() && !link.isLeaving();
    Link standby = first(replicas, open.and(this::isPromising));
    standby = standby != null ? standby : first(replicas, open);
    return standby != null ? standby : unopenedStandby();
  }

  private @Nullable Link unopenedStandby() {
    Predicate<Link> fits = link -> !link.equals(sequencer) && !link.isOpen() && isPromising(link);
    Link unblemished = first(replicas, fits.and(link -> !link.isFailing()));
    return unblemished != null ? unblemished : first(replicas, fits);
  }

  /** A seed may be far from the group, and would have to open a link to pass a request on. */
  private boolean shunsSeeds() {
    return !replicas.isEmpty() && first(replicas, Link::isInDoubt) == null;
  }

  private boolean isReady(Link link) {
    return link.isEstablished() && isPromising(link);
  }

  private boolean isPromising(Link link) {
    return link.isAvailable() && !link.isSilent() && !link.isLeaving() && !isAvoided(link);
  }

  private boolean isAvoided(Link link) {
    long until = avoidedUntil(link);
    return until != 0 && until > EventLoop.now();
  }

  private long avoidedUntil(Link link) {
    return Math.max(link.behindUntil(), avoidedUntil.getOrDefault(link, 0L));
  }

  // Takes the avoided nodes in turn, and a silent one only if there is no other.
  private @Nullable Link leastBad(Predicate<Link> usable) {
    Predicate<Link> talks = usable.and(link -> !link.isSilent());
    Link best = nodes().stream().filter(talks).min(comparingLong(this::avoidedUntil)).orElse(null);
    best = best != null ? best : first(talks);
    return best != null
        ? best
        : replicasAndSeeds().filter(usable).min(comparingLong(Link::owedMillis)).orElse(null);
  }

  private Stream<Link> replicasAndSeeds() {
    return Stream.concat(replicas.stream(), seeds.stream()).distinct();
  }

  private List<Link> nodes() {
    return replicas.isEmpty() ? seeds : replicas;
  }

  // Any node passes a request on, so the seeds serve when the map's addresses cannot be reached.
  private @Nullable Link first(Predicate<Link> test) {
    Link replica = first(replicas, test);
    return replica != null ? replica : first(seeds, test);
  }

  private static @Nullable Link first(List<Link> links, Predicate<Link> test) {
    for (Link link : links) {
      if (test.test(link)) {
        return link;
      }
    }
    return null;
  }
}
