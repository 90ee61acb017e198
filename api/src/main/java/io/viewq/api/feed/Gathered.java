package io.viewq.api.feed;

import com.google.protobuf.ByteString;
import io.viewq.loop.SharedBudget;
import io.viewq.protocol.EncodedEvents;
import io.viewq.protocol.wire.EventPage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/** The events of one {@link FeedPage} so far, and the memory that they take. */
final class Gathered {
  /** In place of the bytes that have been reserved. */
  static final long NO_ROOM = -1;

  /** What the objects of one event take of the heap, beside their text. */
  private static final int EVENT_BYTES = 256;

  /** The part that takes a page to this size is its last. */
  private static final long FULL_BYTES = 2 << 20;

  /** What is left of a group's events, and the time of the first. */
  private record Head(ArrayDeque<ByteString> events, long atMillis) {
    static Head of(ArrayDeque<ByteString> events) {
      return new Head(events, EncodedEvents.atMillisOf(events.getFirst()));
    }
  }

  private final SharedBudget memory;
  private final AtomicLong offeredBytes = new AtomicLong();
  private final Map<Integer, ArrayDeque<ByteString>> byGroup = new TreeMap<>();
  private int count;
  private long heldBytes;

  Gathered(SharedBudget memory) {
    this.memory = memory;
  }

  /**
   * Returns the bytes that it has taken from the memory for a part, or {@link #NO_ROOM}. The first
   * events are free, like any group's answer, so that every page makes progress. For any thread.
   */
  long reserve(EventPage part) {
    if (part.getEncodedEventsCount() == 0) {
      return 0;
    }
    long before = offeredBytes.getAndAdd(part.getSerializedSize());
    long bytes = heapBytesOf(part);
    if (before == 0) {
      return 0;
    }
    return before < FULL_BYTES && memory.tryTake(bytes) ? bytes : NO_ROOM;
  }

  static long heapBytesOf(EventPage part) {
    return part.getSerializedSize() + (long) EVENT_BYTES * part.getEncodedEventsCount();
  }

  /** Takes what {@link #reserve} returned for a part that is dropped. */
  void giveBack(long bytes) {
    if (bytes > 0) {
      memory.giveBack(bytes);
    }
  }

  void add(int group, List<ByteString> events, long bytes) {
    if (!events.isEmpty()) {
      byGroup.computeIfAbsent(group, _ -> new ArrayDeque<>()).addAll(events);
      count += events.size();
      heldBytes += bytes;
    }
  }

  int count() {
    return count;
  }

  /**
   * Merges the groups' events. Sorting would reorder a zone's where its clock has been set back.
   */
  List<ByteString> inOrderOfTime() {
    Queue<Head> heads = new PriorityQueue<>(Comparator.comparingLong(Head::atMillis));
    byGroup.values().forEach(events -> heads.add(Head.of(events)));
    List<ByteString> merged = new ArrayList<>(count);
    while (!heads.isEmpty()) {
      ArrayDeque<ByteString> first = heads.remove().events();
      merged.add(first.removeFirst());
      if (!first.isEmpty()) {
        heads.add(Head.of(first));
      }
    }
    return merged;
  }

  void clear() {
    byGroup.clear();
    giveBack(heldBytes);
    heldBytes = 0;
  }
}
