package io.viewq.lab.check;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The last hold on each of a zone's tasks, or locks, that is held now or was a moment ago. */
final class Holds {
  // A hold that has ended matters only to a claim whose answer was overtaken by that of its end.
  private static final int ENDED_HOLDS_KEPT = 256;

  private final Map<String, Hold> byName = new HashMap<>();
  private final Queue<Hold> ended = new ArrayDeque<>();

  @Nullable Hold last(String name) {
    return byName.get(name);
  }

  /** Returns false if the last hold lasted beyond this position. */
  boolean isFreeAt(String name, long position) {
    Hold last = byName.get(name);
    return last == null || last.succeededAt(position);
  }

  void begin(String name) {
    byName.put(name, new Hold(name));
  }

  /** Returns false if the next hold began before this position. */
  boolean end(Hold hold, long position) {
    ended.add(hold);
    if (ended.size() > ENDED_HOLDS_KEPT) {
      Hold oldest = ended.remove();
      byName.remove(oldest.name(), oldest);
    }
    return hold.releasedAt(position);
  }
}
