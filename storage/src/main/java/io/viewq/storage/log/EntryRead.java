package io.viewq.storage.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** A read of consecutive entries, planned on the ordering thread and carried out on any. */
record EntryRead(int group, long fromIndex, long toIndex, long maxBytes, List<Span> spans) {
  /** Plans to read entries that the index holds. */
  static EntryRead plan(GroupIndex index, long fromIndex, long toIndex, long maxBytes) {
    return new EntryRead(
        index.group(), fromIndex, toIndex, maxBytes, index.locate(fromIndex, toIndex, maxBytes));
  }

  /** Blocks. Gives at least one entry, and stops with the one that reaches {@code maxBytes}. */
  List<byte[]> run() throws IOException {
    List<byte[]> entries = new ArrayList<>();
    long bytes = 0;
    for (Span span : spans) {
      for (byte[] entry : span.read(group, fromIndex, toIndex)) {
        entries.add(entry);
        bytes += entry.length;
        if (bytes >= maxBytes) {
          return entries;
        }
      }
    }
    return entries;
  }
}
