package io.viewq.state.tasks;

import static io.viewq.protocol.wire.TaskState.CLAIMED;
import static io.viewq.protocol.wire.TaskState.DELAYED;
import static io.viewq.protocol.wire.TaskState.READY;

import io.viewq.protocol.LockFields;
import io.viewq.state.tasks.ReferenceZone.Item;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The locks of a {@link ReferenceZone} at one moment, as the API describes them. That leaves some
 * room in when a lock is kept for an urgent task, so there is a rule for when a task may yield, and
 * one for when it must.
 */
final class ReferenceLocks {
  private final Map<String, Integer> capacities;
  private final Predicate<Item> isPaused;
  private final Map<String, List<Item>> holders = new HashMap<>();
  private final Map<String, List<Item>> waiting = new HashMap<>();

  ReferenceLocks(Stream<Item> items, Map<String, Integer> capacities, Predicate<Item> isPaused) {
    this.capacities = capacities;
    this.isPaused = isPaused;
    items
        .filter(item -> item.info.hasHolder() || item.is(READY) || item.is(DELAYED))
        .sorted(Comparator.comparingLong(item -> item.ticket))
        .forEach(
            item -> {
              for (String lock : of(item)) {
                (item.info.hasHolder() ? holders : waiting)
                    .computeIfAbsent(lock, _ -> new ArrayList<>())
                    .add(item);
              }
            });
  }

  static List<String> of(Item item) {
    return LockFields.of(item.info);
  }

  int capacityOf(String lock) {
    return capacities.getOrDefault(lock, 1);
  }

  /** Returns them oldest claim first. */
  List<Item> holdersOf(String lock) {
    return holders.getOrDefault(lock, List.of());
  }

  List<String> fullOf(Item item) {
    return of(item).stream().filter(lock -> placesOf(lock) <= 0).toList();
  }

  boolean isClaimable(Item item) {
    return item.is(READY) && !isPaused.test(item) && fullOf(item).isEmpty();
  }

  /** Takes the locks that the claim's own completion has freed. */
  boolean mayYield(Item item, Set<String> freed) {
    return lastPlacesOf(item)
        .anyMatch(
            lock ->
                (freed.contains(lock) && isOutranked(item, lock))
                    || wanting(lock).anyMatch(it -> isMoreUrgent(it, item)));
  }

  boolean mustYield(Item item, Set<String> freed) {
    return lastPlacesOf(item)
        .anyMatch(
            lock ->
                (freed.contains(lock) && isOutranked(item, lock))
                    || wanting(lock).anyMatch(it -> isSurelyKeptFor(it, item)));
  }

  /** The claim that reaches a task attends that task's own queue. */
  private boolean isSurelyKeptFor(Item urgent, Item item) {
    return isMoreUrgent(urgent, item)
        && urgent.info.getQueue().equals(item.info.getQueue())
        && of(urgent).stream().allMatch(lock -> wanting(lock).count() <= LockNeeds.FIRST_IN_LINE)
        && fullOf(urgent).stream()
            .allMatch(
                lock ->
                    capacityOf(lock) > 0
                        && holdersOf(lock).stream().anyMatch(it -> it.is(CLAIMED)));
  }

  private boolean isOutranked(Item item, String lock) {
    return waiting.get(lock).stream()
        .anyMatch(it -> of(it).size() == 1 && isMoreUrgent(it, item) && !isPaused.test(it));
  }

  private static boolean isMoreUrgent(Item one, Item other) {
    return one.is(READY) && one.info.getPriority() < other.info.getPriority();
  }

  private Stream<Item> wanting(String lock) {
    return waiting.getOrDefault(lock, List.of()).stream().filter(item -> of(item).size() > 1);
  }

  private Stream<String> lastPlacesOf(Item item) {
    return of(item).stream().filter(lock -> placesOf(lock) == 1);
  }

  private int placesOf(String lock) {
    return capacityOf(lock) - holdersOf(lock).size();
  }
}
