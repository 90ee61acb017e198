package io.viewq.storage.log;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What the synced part of the log holds for each group. */
final class LogIndex {
  private final NavigableMap<Integer, GroupIndex> groups = new TreeMap<>();

  GroupIndex of(int group) {
    return groups.computeIfAbsent(group, GroupIndex::new);
  }

  Collection<GroupIndex> groups() {
    return groups.values();
  }

  void apply(Segment segment, PlacedRecord placed) {
    of(placed.record().group()).apply(segment, placed);
    if (placed.record().kind() == LogRecord.Kind.DROP) {
      groups.remove(placed.record().group());
    }
  }

  /** Returns the records with which a segment begins, so that no quiet group pins an older one. */
  List<LogRecord> summary() {
    List<LogRecord> records = new ArrayList<>();
    groups.values().forEach(group -> group.summarize(records));
    return records;
  }
}
