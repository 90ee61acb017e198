package io.viewq.group.detector;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * For how long a node may have kept requests waiting that its groups' timers must not overtake.
 *
 * @param anyMillis holds for every group
 * @param groupMillis the groups, and {@linkplain #keyOf parts} of groups, whose requests have
 *     waited longer than that
 */
public record Waits(int anyMillis, SortedMap<Integer, Integer> groupMillis) {
  public static final Waits NONE = new Waits(0, Map.of());

  /** Stands for a wait whose beginning is unknown. */
  public static final int UNBOUNDED_MILLIS = Integer.MAX_VALUE;

  /** So many fit in a heartbeat. */
  private static final int MOST_GROUPS = 100;

  private static final int GROUP_BYTES = 2 * Integer.BYTES;

  private static final int GROUP_BITS = 14;

  /** With too many to name, each part's wait counts for its group, or else the longest for all. */
  public Waits {
    if (groupMillis.size() > MOST_GROUPS) {
      SortedMap<Integer, Integer> whole = new TreeMap<>();
      groupMillis.forEach((key, millis) -> whole.merge(groupOf(key), millis, Math::max));
      groupMillis = whole;
    }
    if (groupMillis.size() > MOST_GROUPS) {
      anyMillis = Math.max(anyMillis, Collections.max(groupMillis.values()));
    }
    groupMillis =
        groupMillis.isEmpty() ? Collections.emptySortedMap() : longerThan(anyMillis, groupMillis);
  }

  public Waits(int anyMillis, Map<Integer, Integer> groupMillis) {
    this(anyMillis, new TreeMap<>(groupMillis));
  }

  private static SortedMap<Integer, Integer> longerThan(
      int floorMillis, SortedMap<Integer, Integer> groupMillis) {
    SortedMap<Integer, Integer> longer = new TreeMap<>(groupMillis);
    longer.values().removeIf(millis -> millis <= floorMillis);
    return Collections.unmodifiableSortedMap(longer);
  }

  /** Takes a part's number, below 65,536. The key of a whole group is its own number. */
  public static int keyOf(int group, int part) {
    return (part + 1) << GROUP_BITS | group;
  }

  public static int groupOf(int key) {
    return key & ((1 << GROUP_BITS) - 1);
  }

  public static int partOf(int key) {
    return (key >> GROUP_BITS) - 1;
  }

  public static boolean isPartOf(int group, int key) {
    return key > group && groupOf(key) == group;
  }

  /** Returns the wait that holds for all of the group. */
  public int millisOf(int group) {
    return groupMillis.getOrDefault(group, anyMillis);
  }

  public int longestMillis() {
    return groupMillis.isEmpty() ? anyMillis : Collections.max(groupMillis.values());
  }

  /** Returns what they have grown to that much later, if none has ended. */
  public Waits after(long millis) {
    if (groupMillis.isEmpty()) {
      return new Waits(bounded(anyMillis + millis), groupMillis);
    }
    SortedMap<Integer, Integer> later = new TreeMap<>(groupMillis);
    later.replaceAll((_, waited) -> bounded(waited + millis));
    return new Waits(bounded(anyMillis + millis), later);
  }

  public Waits atMost(long millis) {
    SortedMap<Integer, Integer> shorter = new TreeMap<>(groupMillis);
    shorter.replaceAll((_, waited) -> bounded(Math.min(waited, millis)));
    return new Waits(bounded(Math.min(anyMillis, millis)), shorter);
  }

  /** Returns the longer wait of the two for each group. */
  public Waits and(Waits other) {
    if (other.groupMillis.isEmpty()) {
      return other.anyMillis <= anyMillis ? this : new Waits(other.anyMillis, groupMillis);
    }
    SortedMap<Integer, Integer> both = new TreeMap<>(groupMillis);
    other.groupMillis.forEach((group, millis) -> both.merge(group, millis, Math::max));
    return new Waits(Math.max(anyMillis, other.anyMillis), both);
  }

  public int bytes() {
    return Integer.BYTES + groupMillis.size() * GROUP_BYTES;
  }

  public ByteBuffer writeTo(ByteBuffer bytes) {
    bytes.putInt(anyMillis);
    groupMillis.forEach((group, millis) -> bytes.putInt(group).putInt(millis));
    return bytes;
  }

  /** Reads to the buffer's end, and throws {@link java.nio.BufferUnderflowException} if cut. */
  public static Waits readFrom(ByteBuffer bytes) {
    int anyMillis = bounded(bytes.getInt());
    SortedMap<Integer, Integer> groupMillis = new TreeMap<>();
    while (bytes.hasRemaining()) {
      groupMillis.put(bytes.getInt(), bytes.getInt());
    }
    return new Waits(anyMillis, groupMillis);
  }

  public static int bounded(long millis) {
    return Math.clamp(millis, 0, UNBOUNDED_MILLIS);
  }
}
