package io.viewq.storage.log;

import java.util.List;

/** The records of one write and sync, and where they go. */
record Batch(long number, Segment segment, int offset, List<LogRecord> records) {
  int bodyBytes() {
    int bytes = 0;
    for (LogRecord record : records) {
      bytes = Math.addExact(bytes, record.sizeBytes());
    }
    return bytes;
  }
}
