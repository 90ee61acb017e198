package io.viewq.node.host;

import io.viewq.group.NodeId;
import io.viewq.group.detector.FailureDetector;
import io.viewq.group.detector.Health;
import io.viewq.group.detector.Pace;
import io.viewq.group.replica.Replica;
import io.viewq.loop.Scheduler;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the replicas whom to suspect. A neighbour is trusted while the failure detector trusts it
 * and its data link works: heartbeats have their own connection, so they prove nothing about that.
 *
 * <p>Any thread may use the public methods. The others are for the ordering thread.
 */
public final class NodeSuspicions {
  private static final Logger LOG = LoggerFactory.getLogger(NodeSuspicions.class);

  /** A data link that is replaced within this time is no cause for a view change. */
  private static final int RELINK_MILLIS = 500;

  /** How long a neighbour that is new, or is needed again, has to be heard from. */
  private static final int INTRODUCTION_MILLIS = 3_000;

  private static final class Subject {
    @Nullable String accusation;
    boolean isLinked;
    // The replicas have been told that it is stuck, and nothing worse.
    boolean isOnlyStuck;
    volatile boolean isParting;
    // Tells a timer whether the link that it waits for has come and gone meanwhile.
    long linkChanges;
    // Tells a timer whether a later introduction has begun.
    long introductions;
    volatile boolean isSuspected;
    volatile Health health = Health.GOOD;
    volatile boolean isUnknown;
    volatile Pace pace = Pace.GOOD;
    volatile long lastDataMillis = Long.MIN_VALUE / 2;
  }

  private final NodeId self;
  private final Scheduler loop;
  private final Consumer<Consumer<Replica>> replicas;
  private final Map<NodeId, Subject> subjects = new ConcurrentSkipListMap<>();
  private final AtomicLong count = new AtomicLong();
  private final List<Consumer<NodeId>> doubtListeners = new CopyOnWriteArrayList<>();
  // Spares each tick a search. It may stay set after the troubled neighbour has gone.
  private volatile boolean isAnyTroubled;

  NodeSuspicions(NodeId self, Scheduler loop, Consumer<Consumer<Replica>> replicas) {
    this.self = self;
    this.loop = loop;
    this.replicas = replicas;
    Subject own = new Subject();
    own.isLinked = true;
    subjects.put(self, own);
  }

  /** Returns this node and its neighbours. */
  public Set<NodeId> watched() {
    return Collections.unmodifiableSet(subjects.keySet());
  }

  public NodeId self() {
    return self;
  }

  /** Whether a neighbour is suspected, or this node is stuck. Of others nothing is known. */
  public boolean isSuspected(NodeId node) {
    Subject subject = subjects.get(node);
    return subject != null && subject.isSuspected;
  }

  /**
   * Whether it is suspected for a reason other than that the two have only just met, or are
   * parting.
   */
  public boolean hasFailed(NodeId node) {
    Subject subject = subject(node);
    return subject.isSuspected && !subject.isUnknown && !subject.isParting;
  }

  /** Whether a neighbour is late, slow or suspected, so that its groups are likely to move. */
  public boolean isDoubted(NodeId node) {
    return subject(node).pace != Pace.GOOD || hasFailed(node);
  }

  /** Adds one that hears, on the ordering thread, of each new reason for {@link #isDoubted}. */
  public void onDoubt(Consumer<NodeId> listener) {
    doubtListeners.add(listener);
  }

  /** Whether a neighbour, or this node, answers much more slowly than the others. */
  public boolean isSlow(NodeId node) {
    return subject(node).pace.isSlow();
  }

  /** Counts the times that a trusted node has come under suspicion. */
  public long count() {
    return count.get();
  }

  /**
   * A new neighbour is suspected until it is heard from, and so is a former one from now on.
   *
   * @param needed those that share a group with this node. The others are about to hang up
   */
  void setNeighbours(Set<NodeId> neighbours, Set<NodeId> needed) {
    for (NodeId node : List.copyOf(subjects.keySet())) {
      if (!node.equals(self) && !neighbours.contains(node)) {
        subjects.remove(node);
        replicas.accept(replica -> replica.suspect(node, "is no longer watched"));
        replicas.accept(replica -> replica.setPace(node, Pace.GOOD));
      }
    }
    for (NodeId node : neighbours) {
      Subject subject = subjects.computeIfAbsent(node, _ -> introduce(stranger()));
      boolean isNeeded = needed.contains(node);
      if (isNeeded && subject.isParting) {
        introduce(subject); // It may have hung up, or do so before it gets the same map.
      }
      subject.isParting = !isNeeded;
    }
  }

  /** Tells a new replica what the others have been told. */
  void brief(Replica replica) {
    subjects.forEach(
        (node, subject) -> {
          replica.setPace(node, subject.pace);
          if (!subject.isSuspected) {
            replica.trust(node);
          } else if (subject.isOnlyStuck) {
            replica.stuck(node);
          }
        });
  }

  boolean isDiskLow(NodeId node) {
    return subject(node).health.diskLow();
  }

  int diskShortage(NodeId node) {
    return subject(node).health.diskShortage();
  }

  boolean isLogCrowded(NodeId node) {
    return !isSuspected(node) && subject(node).health.logCrowded();
  }

  /** Whether any neighbour has last said such a thing of itself, be it trusted or not. */
  boolean hasAnyReported(Predicate<Health> trouble) {
    return isAnyTroubled && subjects.values().stream().anyMatch(it -> trouble.test(it.health));
  }

  /** Whether one of those neighbours is trusted and behind. For any thread. */
  boolean isAnyBehind(Predicate<NodeId> counts) {
    return isAnyTroubled
        && subjects.entrySet().stream()
            .anyMatch(
                it ->
                    !it.getValue().isSuspected
                        && it.getValue().health.behind()
                        && counts.test(it.getKey()));
  }

  void setHealth(NodeId node, Health health) {
    subject(node).health = health;
    isAnyTroubled = subjects.values().stream().anyMatch(it -> !it.health.equals(Health.GOOD));
  }

  void setPace(NodeId node, Pace pace) {
    Subject subject = subjects.get(node);
    if (subject == null) {
      return;
    }
    if (pace == Pace.SLOW) {
      LOG.warn(
          "{} answers much more slowly than the others, and should lead no group", describe(node));
    } else if (pace == Pace.BAD_LINK) {
      LOG.warn(
          "{} has a much slower or lossier link than the others, and should lead no group",
          describe(node));
    } else if (subject.pace.isSlow()) {
      LOG.info("{} is no longer slow", describe(node));
    } else if (pace == Pace.LATE) {
      LOG.info("doubting {}: it is silent while others speak", describe(node));
    }
    subject.pace = pace;
    replicas.accept(replica -> replica.setPace(node, pace));
    if (pace != Pace.GOOD) {
      doubtListeners.forEach(listener -> listener.accept(node));
    }
  }

  /** Says that this node is not to be trusted either. See {@link Replica#distrustDisk}. */
  void distrustOwnDisk(NodeId witness, String why) {
    LOG.warn(
        "{}. Groups that have not gone on from it count it as lost until it has caught up", why);
    replicas.accept(replica -> replica.distrustDisk(witness));
  }

  void noteData(NodeId peer, long nowMillis) {
    subject(peer).lastDataMillis = nowMillis;
  }

  /** For any thread. */
  long lastDataMillis(NodeId peer) {
    return subject(peer).lastDataMillis;
  }

  void accuse(NodeId node, String why) {
    subject(node).accusation = why;
    suspect(node, why);
  }

  void accuseOfStall(NodeId node) {
    Subject subject = subject(node);
    if (subject.isLinked) {
      subject.accusation = FailureDetector.STUCK;
      subject.isOnlyStuck = true;
      markSuspected(node, FailureDetector.STUCK);
      replicas.accept(replica -> replica.stuck(node));
    } else {
      accuse(node, FailureDetector.STUCK);
    }
  }

  void acquit(NodeId node) {
    subject(node).accusation = null;
    trustIfClear(node);
  }

  void linkOpened(NodeId peer) {
    Subject subject = subject(peer);
    subject.isLinked = true;
    subject.linkChanges++;
    trustIfClear(peer);
  }

  void linkClosed(NodeId peer) {
    Subject subject = subject(peer);
    subject.isLinked = false;
    long change = ++subject.linkChanges;
    loop.after(
        RELINK_MILLIS,
        () -> {
          if (subject.linkChanges == change && subject.equals(subjects.get(peer))) {
            suspect(peer, "its data connection is down");
          }
        });
  }

  private void suspect(NodeId node, String why) {
    Subject subject = subject(node);
    if (!subject.isSuspected || subject.isOnlyStuck) {
      subject.isOnlyStuck = false;
      markSuspected(node, why);
      replicas.accept(replica -> replica.suspect(node, why));
    }
  }

  private void markSuspected(NodeId node, String why) {
    Subject subject = subject(node);
    if (!subject.isSuspected) {
      subject.isSuspected = true;
      if (!subject.isParting) {
        count.incrementAndGet();
        LOG.warn("suspecting {}: {}", describe(node), why);
        doubtListeners.forEach(listener -> listener.accept(node));
      }
    }
  }

  private void trustIfClear(NodeId node) {
    Subject subject = subject(node);
    if (subject.isSuspected && subject.accusation == null && subject.isLinked) {
      subject.isSuspected = false;
      subject.isOnlyStuck = false;
      subject.isUnknown = false;
      LOG.info("trusting {}", describe(node));
      replicas.accept(replica -> replica.trust(node));
    }
  }

  /** News of a former neighbour may still be on its way, and goes nowhere. */
  private Subject subject(NodeId node) {
    return Objects.requireNonNullElseGet(subjects.get(node), NodeSuspicions::stranger);
  }

  private Subject introduce(Subject subject) {
    subject.isUnknown = true;
    long introduction = ++subject.introductions;
    Runnable end =
        () -> {
          if (subject.introductions == introduction) {
            subject.isUnknown = false;
          }
        };
    loop.execute(() -> loop.after(INTRODUCTION_MILLIS, end));
    return subject;
  }

  private static Subject stranger() {
    Subject subject = new Subject();
    subject.accusation = "it has not been heard from";
    subject.isSuspected = true;
    subject.isUnknown = true;
    return subject;
  }

  private String describe(NodeId node) {
    return node.equals(self) ? "this node" : node.toString();
  }
}
