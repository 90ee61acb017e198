package io.viewq.service;

import io.viewq.state.events.Scope;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** The reads of events that are parked on this replica until one of their zones has a new event. */
final class WaitingReaders {
  /** It leaves with one call of either method. */
  interface Reader {
    Call call();

    /** Says that there is an event for it. */
    void wake();

    void endWait();
  }

  private final ShrinkingMap<String, List<Reader>> byZone = new ShrinkingMap<>();
  private final ShrinkingMap<String, List<Reader>> byPrefix = new ShrinkingMap<>();

  /**
   * The zones with new events. Looking for their readers once for many events keeps those cheap.
   */
  private final Set<String> changed = new LinkedHashSet<>();

  void park(Scope scope, Reader reader) {
    (scope.isPrefix() ? byPrefix : byZone)
        .computeIfAbsent(scope.asPrefix().stem(), _ -> new ArrayList<>(1))
        .add(reader);
  }

  boolean hasAny() {
    return !byZone.isEmpty() || !byPrefix.isEmpty();
  }

  void noteEvent(String zone) {
    if (hasAny()) {
      changed.add(zone);
    }
  }

  /** Wakes the readers of the zones that have had events since the last call. */
  void wake() {
    if (changed.isEmpty()) {
      return;
    }
    for (String zone : changed) {
      wake(byZone, zone);
      for (int length = 0; length <= zone.length() && !byPrefix.isEmpty(); length++) {
        wake(byPrefix, zone.substring(0, length));
      }
    }
    changed.clear();
  }

  /** Ends the waits of the matching calls, and forgets those whose callers have left. */
  void endWaitsIf(Predicate<Call> matches) {
    endWaitsIf(matches, byZone);
    endWaitsIf(matches, byPrefix);
  }

  private static void endWaitsIf(
      Predicate<Call> matches, ShrinkingMap<String, List<Reader>> readers) {
    readers.values().forEach(some -> some.removeIf(reader -> leaves(reader, matches)));
    readers.values().removeIf(List::isEmpty);
    readers.shrink();
  }

  private static boolean leaves(Reader reader, Predicate<Call> matches) {
    if (reader.call().isAbandoned()) {
      reader.call().end();
    } else if (matches.test(reader.call())) {
      reader.endWait();
    } else {
      return false;
    }
    return true;
  }

  private static void wake(Map<String, List<Reader>> readers, String name) {
    List<Reader> woken = readers.remove(name);
    if (woken != null) {
      woken.forEach(Reader::wake);
    }
  }
}
