package io.viewq.storage.log;

import io.viewq.group.Invariant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What the synced part of the log holds for one group. Recovery and the running log build it from
 * the same records in the same way, so it is always what a restart would find.
 */
final class GroupIndex {
  private final int group;
  private final List<Span> spans = new ArrayList<>();

  /** Consecutive {@linkplain LogRecord.Kind#COPY copies} that have yet to replace the spans. */
  private final List<Span> copies = new ArrayList<>();

  private long lastIndex;
  private Optional<byte[]> state = Optional.empty();

  GroupIndex(int group) {
    this.group = group;
  }

  int group() {
    return group;
  }

  long firstIndex() {
    return spans.isEmpty() ? lastIndex + 1 : spans.getFirst().firstIndex();
  }

  long lastIndex() {
    return lastIndex;
  }

  long sizeBytes() {
    return spans.stream().mapToLong(Span::sizeBytes).sum();
  }

  Optional<byte[]> state() {
    return state;
  }

  void apply(Segment segment, PlacedRecord placed) {
    LogRecord record = placed.record();
    switch (record.kind()) {
      case ENTRY -> append(segment, placed);
      case COPY -> {
        if (!copies.isEmpty() && copies.getLast().lastIndex() + 1 != record.index()) {
          copies.clear(); // A crash cut those short.
        }
        extend(copies, segment, placed);
      }
      case COPIED -> {
        Invariant.check(
            record.index() == lastIndex
                && (copies.isEmpty() || copies.getLast().lastIndex() == lastIndex),
            "entries were left behind");
        spans.clear();
        spans.addAll(copies);
        copies.clear();
      }
      case STATE -> state = Optional.of(record.payload());
      case RESTART -> {
        copies.clear();
        spans.clear();
        lastIndex = record.index() - 1;
      }
      case DROP -> {
        spans.clear();
        lastIndex = 0;
        state = Optional.empty();
      }
      case POSITION -> {
        Invariant.check(
            spans.isEmpty() || lastIndex == record.index(), "a segment misplaces a group");
        lastIndex = record.index();
      }
    }
  }

  private void append(Segment segment, PlacedRecord entry) {
    discardFrom(entry.record().index());
    extend(spans, segment, entry);
    lastIndex = entry.record().index();
  }

  private static void extend(List<Span> spans, Segment segment, PlacedRecord entry) {
    boolean continues = !spans.isEmpty() && spans.getLast().canAdd(segment, entry);
    spans.add(continues ? spans.removeLast().add(entry.extent()) : Span.of(segment, entry));
  }

  /** Has the effect of applying each of the span's entries. */
  void append(Span span) {
    discardFrom(span.firstIndex());
    spans.add(span);
    lastIndex = span.lastIndex();
  }

  private void discardFrom(long index) {
    Invariant.check(index <= lastIndex + 1, "the log has a gap");
    copies.clear();
    while (!spans.isEmpty() && spans.getLast().firstIndex() >= index) {
      spans.removeLast();
    }
    if (!spans.isEmpty() && spans.getLast().lastIndex() >= index) {
      spans.add(spans.removeLast().endingAt(index - 1));
    }
  }

  /** Adds what a new segment must repeat to stand without the ones before it. */
  void summarize(List<LogRecord> into) {
    into.add(LogRecord.position(group, lastIndex));
    state.ifPresent(bytes -> into.add(LogRecord.state(group, bytes)));
  }

  /** Returns whether an entry from that index on lies in that segment or an older one. */
  boolean needs(Segment segment, long fromIndex) {
    return !spans.isEmpty()
        && fromIndex <= lastIndex
        && spans.get(find(fromIndex)).segment().number() <= segment.number();
  }

  /** Returns no less than what the entries from that index on take in the log. */
  long sizeBytesFrom(long index) {
    return index > lastIndex
        ? 0
        : spans.stream().skip(find(index)).mapToLong(Span::sizeBytes).sum();
  }

  /** Forgets the entries in the log's oldest segment. */
  void trim(Segment oldest) {
    spans.removeIf(span -> span.segment().equals(oldest));
    copies.removeIf(span -> span.segment().equals(oldest));
  }

  /**
   * Returns spans that hold the entries from an index on, to {@code toIndex} or for that many
   * bytes.
   */
  List<Span> locate(long fromIndex, long toIndex, long bytes) {
    int first = find(fromIndex);
    int end = first + 1;
    // The first span may lie mostly before the index, so it is not counted.
    for (long found = 0;
        found < bytes && end < spans.size() && spans.get(end).firstIndex() <= toIndex;
        end++) {
      found += spans.get(end).payloadBytes();
    }
    return List.copyOf(spans.subList(first, end));
  }

  /** Returns whether the entries from an index on surely take no more than that. */
  boolean fits(long fromIndex, long bytes) {
    long left = bytes;
    for (int i = find(fromIndex); i < spans.size() && left >= 0; i++) {
      left -= spans.get(i).sizeBytes();
    }
    return left >= 0;
  }

  /** Estimates the size of the entries after that index. */
  long bytesAfter(long index) {
    long bytes = 0;
    for (int i = spans.size() - 1; i >= 0 && spans.get(i).lastIndex() > index; i--) {
      Span span = spans.get(i);
      long entries = span.lastIndex() - span.firstIndex() + 1;
      bytes += span.payloadBytes() * Math.min(entries, span.lastIndex() - index) / entries;
    }
    return bytes;
  }

  /** Returns the position of the first span that ends at that index or later. */
  private int find(long index) {
    int low = 0;
    int high = spans.size() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (spans.get(middle).lastIndex() < index) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
