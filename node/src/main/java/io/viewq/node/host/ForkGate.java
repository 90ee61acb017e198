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
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an entry that would fork a group's store waiting until the disk has room for the fork. An
 * entry that has been applied can wait only in the store, which all of the node's groups share. For
 * the ordering thread.
 */
final class ForkGate implements DeliveryGate {
  private static final Logger LOG = LoggerFactory.getLogger(ForkGate.class);

  /**
   * A fork that this node may not skip.
   *
   * @param store the number under which it would be stored
   * @param mayCopyLate whether the parent goes on once room is reserved, and before all is copied
   */
  record Due(int store, Purpose purpose, boolean mayCopyLate) {}

  private final int parent;
  private final Forks forks;
  private final Supplier<ZoneSet> owned;
  private final Function<ZoneSplit, Optional<Due>> dueFor;

  /** The stores that are being prepared, by the versions of their splits. */
  private final Map<Long, Integer> prepared = new HashMap<>();

  private boolean hasWarned;

  ForkGate(
      int parent, Forks forks, Supplier<ZoneSet> owned, Function<ZoneSplit, Optional<Due>> dueFor) {
    this.parent = parent;
    this.forks = forks;
    this.owned = owned;
    this.dueFor = dueFor;
  }

  /** Whether an entry relies on that copy, so that nobody else may discard it. */
  boolean needs(int store) {
    return prepared.containsValue(store);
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
    Due due =
        split.forkInto() == 0 || owned.get().has(split.version())
            ? null
            : dueFor.apply(split).orElse(null);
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
    if (isCopying && due.mayCopyLate()) {
      return Optional.empty();
    }
    String copy =
        "a copy of group %d, from which group %d is made".formatted(parent, split.forkInto());
    if (isCopying || forks.failedCopies(parent, due.store()) == 0) {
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
