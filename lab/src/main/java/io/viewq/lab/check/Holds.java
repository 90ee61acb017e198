package io.viewq.lab.check;

import io.viewq.lab.check.QueueLedger.Task;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The last hold on each of a zone's tasks, or locks, that is held now or was a moment ago. Names
 * are dealt over stripes, so that threads seldom want the same monitor.
 */
final class Holds {
  // A hold that has ended matters only to a claim whose answer was overtaken by that of its end.
  // It is kept until at least so many more have ended in the zone.
  private static final int ENDED_HOLDS_KEPT = 256;
  private static final int STRIPE_BITS = 6;
  private static final int GOLDEN_RATIO = 0x9E3779B9;

  private final Stripe[] stripes =
      Stream.generate(Stripe::new).limit(1 << STRIPE_BITS).toArray(Stripe[]::new);
  private final AtomicLong endedCount = new AtomicLong();

  private record Ended(Hold hold, long number) {}

  /** Callers synchronize on it to use it, or any of its holds. */
  final class Stripe {
    private final Map<String, Hold> byName = new HashMap<>();
    private final Queue<Ended> ended = new ArrayDeque<>();

    @Nullable Hold last(String name) {
      return byName.get(name);
    }

    /** Returns false if the last hold lasted beyond this position. */
    boolean isFreeAt(String name, long position) {
      Hold last = byName.get(name);
      return last == null || last.succeededAt(position);
    }

    void begin(String name, Task task) {
      byName.put(name, new Hold(name, task));
    }

    /** Returns false if the next hold began before this position. */
    boolean end(Hold hold, long position) {
      long number = endedCount.incrementAndGet();
      ended.add(new Ended(hold, number));
      while (number - ended.element().number() >= ENDED_HOLDS_KEPT) {
        Hold oldest = ended.remove().hold();
        byName.remove(oldest.name(), oldest);
      }
      return hold.releasedAt(position);
    }
  }

  Stripe stripeOf(String name) {
    // The high bits of the product, since a stripe's own table goes by the hash's low ones.
    return stripes[(name.hashCode() * GOLDEN_RATIO) >>> (Integer.SIZE - STRIPE_BITS)];
  }
}
