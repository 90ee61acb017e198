package io.viewq.node.host;

import io.viewq.group.DeliveryGate;
import io.viewq.state.LogReader;
import io.viewq.state.zones.ZoneSet;
import io.viewq.state.zones.ZoneSplit;
import io.viewq.storage.disk.CopyRoom.Purpose;
import io.viewq.storage.store.Forks;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an entry that would fork a group's store waiting until this node can make the fork. An
 * entry that has been applied can wait only in the store, which all of the node's groups share. For
 * the ordering thread.
 */
final class ForkGate implements DeliveryGate {
  private static final Logger LOG = LoggerFactory.getLogger(ForkGate.class);

  /** What must have become of the copy of the parent's rows before the parent goes on. */
  enum Until {
    BEGUN,
    LEVEL,
    /** The fork is skipped if the disk has no room. */
    LEVEL_OR_REFUSED
  }

  /**
   * A fork that this node is to make.
   *
   * @param store the number under which it would be stored
   */
  record Due(int store, Purpose purpose, Until until) {}

  /** What the node would do if the parent applied a split now. */
  interface Plan {
    Optional<Due> dueFor(ZoneSplit split);

    /** Whether it cannot tell before it has a newer map. */
    default boolean lacksMapOf(ZoneSplit split) {
      return false;
    }
  }

  private final int parent;
  private final Forks forks;
  private final Supplier<ZoneSet> owned;
  private final Plan plan;

  /** The stores that are being prepared, by the versions of their splits. */
  private final Map<Long, Integer> prepared = new HashMap<>();

  private boolean hasWarned;

  ForkGate(int parent, Forks forks, Supplier<ZoneSet> owned, Plan plan) {
    this.parent = parent;
    this.forks = forks;
    this.owned = owned;
    this.plan = plan;
  }

  /** Whether an entry relies on that copy, so that nobody else may discard it. */
  boolean needs(int store) {
    return prepared.entrySet().stream()
        .anyMatch(it -> it.getValue() == store && !owned.get().has(it.getKey()));
  }

  @Override
  public Optional<Obstacle> obstacleTo(List<ByteBuffer> messages) {
    if (!prepared.isEmpty()) {
      List.copyOf(prepared.keySet()).stream().filter(owned.get()::has).forEach(this::discard);
    }
    Optional<Obstacle> worst = Optional.empty();
    for (int i = 0; i < messages.size(); i++) {
      ZoneSet wanted = LogReader.zonesWantedBy(messages.get(i));
      if (wanted != null) {
        for (ZoneSplit split : wanted.splits()) {
          Optional<Obstacle> found = obstacleTo(split);
          worst = found.filter(Obstacle::isLasting).isPresent() || worst.isEmpty() ? found : worst;
        }
      }
    }
    return worst;
  }

  private Optional<Obstacle> obstacleTo(ZoneSplit split) {
    if (split.forkInto() == 0 || owned.get().has(split.version())) {
      return Optional.empty();
    }
    if (plan.lacksMapOf(split)) {
      return Optional.of(
          new Obstacle("the map that has group " + split.forkInto(), /* isLasting= */ true));
    }
    Due due = plan.dueFor(split).orElse(null);
    if (due == null) {
      return Optional.empty();
    }
    if (!needs(due.store())) {
      discard(split.version());
      prepared.put(split.version(), due.store());
    }
    if (forks.prepare(parent, due.store(), due.purpose())) {
      return Optional.empty();
    }
    boolean isCopying = forks.isCopying(parent, due.store());
    boolean isRefused = !isCopying && forks.failedCopies(parent, due.store()) > 0;
    if ((isCopying && due.until() == Until.BEGUN)
        || (isRefused && due.until() == Until.LEVEL_OR_REFUSED)) {
      return Optional.empty();
    }
    String copy =
        "a copy of group %d, from which group %d is made".formatted(parent, split.forkInto());
    if (!isRefused) {
      return Optional.of(new Obstacle(copy, /* isLasting= */ false));
    }
    if (!hasWarned) {
      hasWarned = true;
      LOG.error("group {} waits here until the disk has room for {}", parent, copy);
    }
    return Optional.of(new Obstacle("room on its node's disk for " + copy, /* isLasting= */ true));
  }

  /** It does nothing to a copy that has become a fork. */
  private void discard(long splitVersion) {
    Integer store = prepared.remove(splitVersion);
    if (store != null) {
      hasWarned = false;
      forks.discard(parent, store);
    }
  }
}
