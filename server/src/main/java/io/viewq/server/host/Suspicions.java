package io.viewq.server.host;

import io.viewq.group.NodeId;
import io.viewq.group.detector.Health;
import io.viewq.group.replica.Replica;
import io.viewq.server.loop.IoLoop;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the replicas whom to suspect. A neighbour is trusted while the failure detector trusts it
 * and its data link works: heartbeats have their own connection, so they prove nothing about that.
 *
 * <p>Any thread may use the public methods. The others are for the ordering thread.
 */
public final class Suspicions {
  private static final Logger LOG = LoggerFactory.getLogger(Suspicions.class);

  /** A data link that is replaced within this time is no cause for a view change. */
  private static final int RELINK_MILLIS = 500;

  /** How long a node that has just started gives its neighbours to be heard from. */
  private static final int INTRODUCTION_MILLIS = 3_000;

  private static final class Subject {
    @Nullable String accusation;
    boolean isLinked;
    // Tells a timer whether the link that it waits for has come and gone meanwhile.
    long linkChanges;
    volatile boolean isSuspected;
    volatile Health health = Health.GOOD;
    volatile boolean isUnknown;
  }

  private final NodeId self;
  private final IoLoop loop;
  private final BiConsumer<NodeId, Consumer<Replica>> groupsOf;
  private final Map<NodeId, Subject> subjects = new TreeMap<>();
  private final AtomicLong count = new AtomicLong();

  Suspicions(
      NodeId self,
      List<NodeId> neighbours,
      IoLoop loop,
      BiConsumer<NodeId, Consumer<Replica>> groupsOf) {
    this.self = self;
    this.loop = loop;
    this.groupsOf = groupsOf;
    for (NodeId neighbour : neighbours) {
      Subject subject = new Subject();
      subject.accusation = "it has not been heard from";
      subject.isSuspected = true;
      subject.isUnknown = true;
      subjects.put(neighbour, subject);
    }
    Subject own = new Subject();
    own.isLinked = true;
    subjects.put(self, own);
    loop.execute(
        () ->
            loop.after(
                INTRODUCTION_MILLIS,
                () -> subjects.values().forEach(subject -> subject.isUnknown = false)));
  }

  /** Returns this node and its neighbours. */
  public Set<NodeId> watched() {
    return Collections.unmodifiableSet(subjects.keySet());
  }

  /** Whether a neighbour is suspected, or this node is stuck. Of others nothing is known. */
  public boolean isSuspected(NodeId node) {
    Subject subject = subjects.get(node);
    return subject != null && subject.isSuspected;
  }

  /** Whether it is suspected for a reason other than that this node has only just started. */
  public boolean hasFailed(NodeId node) {
    return isSuspected(node) && !subject(node).isUnknown;
  }

  /** Counts the times that a trusted node has come under suspicion. */
  public long count() {
    return count.get();
  }

  boolean isDiskLow(NodeId node) {
    return subject(node).health.diskLow();
  }

  boolean isLogCrowded(NodeId node) {
    return !isSuspected(node) && subject(node).health.logCrowded();
  }

  void setHealth(NodeId node, Health health) {
    subject(node).health = health;
  }

  void accuse(NodeId node, String why) {
    subject(node).accusation = why;
    suspect(node, why);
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
          if (subject.linkChanges == change) {
            suspect(peer, "its data connection is down");
          }
        });
  }

  private void suspect(NodeId node, String why) {
    Subject subject = subject(node);
    if (!subject.isSuspected) {
      subject.isSuspected = true;
      count.incrementAndGet();
      LOG.warn("suspecting {}: {}", describe(node), why);
      groupsOf.accept(node, replica -> replica.suspect(node, why));
    }
  }

  private void trustIfClear(NodeId node) {
    Subject subject = subject(node);
    if (subject.isSuspected && subject.accusation == null && subject.isLinked) {
      subject.isSuspected = false;
      subject.isUnknown = false;
      LOG.info("trusting {}", describe(node));
      groupsOf.accept(node, replica -> replica.trust(node));
    }
  }

  private Subject subject(NodeId node) {
    return Objects.requireNonNull(subjects.get(node));
  }

  private String describe(NodeId node) {
    return node.equals(self) ? "this node" : node.toString();
  }
}
