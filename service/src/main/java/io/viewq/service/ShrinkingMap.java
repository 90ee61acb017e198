package io.viewq.service;

import java.util.AbstractMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A map in order of insertion that gives its table back as it empties. The JDK's keep theirs, and a
 * share of the heap pays for a flood only while that lasts. So one that went from group to group
 * would leave a large table in each.
 */
final class ShrinkingMap<K, V> extends AbstractMap<K, V> {
  /** A table for so many entries takes a few kilobytes. */
  private static final int ALWAYS_KEPT = 256;

  /** Copying is spread over this many removals for each entry that is left. */
  private static final int MOST_SPARE_TIMES = 8;

  private Map<K, V> entries = new LinkedHashMap<>();
  private int capacity;

  @Override
  public @Nullable V get(Object key) {
    return entries.get(key);
  }

  @Override
  public boolean containsKey(Object key) {
    return entries.containsKey(key);
  }

  @Override
  public @Nullable V put(K key, V value) {
    V former = entries.put(key, value);
    capacity = Math.max(capacity, entries.size());
    return former;
  }

  @Override
  public @Nullable V remove(Object key) {
    V former = entries.remove(key);
    shrink();
    return former;
  }

  @Override
  public int size() {
    return entries.size();
  }

  @Override
  public Set<Entry<K, V>> entrySet() {
    return entries.entrySet();
  }

  /** Whoever removes entries through a view must call this afterwards. */
  void shrink() {
    if (capacity > ALWAYS_KEPT && capacity > MOST_SPARE_TIMES * entries.size()) {
      entries = new LinkedHashMap<>(entries);
      capacity = entries.size();
    }
  }

  /** Returns for how many entries its table has grown. */
  int capacity() {
    return capacity;
  }
}
