package io.viewq.service;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The calls in flight that other sessions' may overtake: the large ones, and whatever their
 * sessions have sent since. See {@link io.viewq.group.Group#multicastInLane}.
 */
final class LaneCalls {
  private final SequencedMap<Long, Call> byTag = new LinkedHashMap<>();
  private final Map<Object, Integer> countByLane = new HashMap<>();

  /** Takes a call that has got its tag, if that belongs in its {@linkplain Call#lane lane}. */
  boolean offer(Call call) {
    boolean belongs = call.isBulky() || (!isEmpty() && countByLane.containsKey(call.lane()));
    if (belongs) {
      byTag.put(call.tag, call);
      countByLane.merge(call.lane(), 1, Integer::sum);
    }
    return belongs;
  }

  /** Returns the group's name for the lane of a call that has got its tag. */
  static String nameOf(Call call) {
    return call.lane() instanceof String name ? name : "#" + call.tag;
  }

  @Nullable Call remove(long tag) {
    Call call = isEmpty() ? null : byTag.remove(tag);
    if (call != null) {
      countByLane.computeIfPresent(call.lane(), (_, count) -> count > 1 ? count - 1 : null);
    }
    return call;
  }

  boolean isEmpty() {
    return byTag.isEmpty();
  }

  /** Returns them in the order in which they were sent. */
  Collection<Call> calls() {
    return byTag.values();
  }

  Call removeOldest() {
    return requireNonNull(remove(oldest().tag));
  }

  Call oldest() {
    return byTag.firstEntry().getValue();
  }
}
