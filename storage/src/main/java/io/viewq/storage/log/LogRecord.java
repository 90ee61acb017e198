package io.viewq.storage.log;

/** One write to one group's journal. */
record LogRecord(Kind kind, int group, long index, byte[] payload) {
  static final byte[] NOTHING = new byte[0];

  /** The order is part of the disk format. */
  enum Kind {
    /** An entry, which discards any from its index on. */
    ENTRY,
    /** Discards all entries; the next has this index. */
    RESTART,
    /** Replaces the state record. */
    STATE,
    /** Repeats the group's last index, for when the segments before this one are gone. */
    POSITION,
    /** Discards all entries and the state record: the node no longer holds the group. */
    DROP,
    /** A copy of an entry, which counts for nothing until {@link #COPIED}. From level 2. */
    COPY,
    /** The copies, which end with this index, replace all entries. From level 2. */
    COPIED;

    boolean hasEntry() {
      return this == ENTRY || this == COPY;
    }
  }

  static LogRecord entry(int group, long index, byte[] entry) {
    return new LogRecord(Kind.ENTRY, group, index, entry);
  }

  static LogRecord copy(int group, long index, byte[] entry) {
    return new LogRecord(Kind.COPY, group, index, entry);
  }

  static LogRecord copied(int group, long lastIndex) {
    return new LogRecord(Kind.COPIED, group, lastIndex, NOTHING);
  }

  static LogRecord restart(int group, long nextIndex) {
    return new LogRecord(Kind.RESTART, group, nextIndex, NOTHING);
  }

  static LogRecord state(int group, byte[] state) {
    return new LogRecord(Kind.STATE, group, 0, state);
  }

  static LogRecord position(int group, long lastIndex) {
    return new LogRecord(Kind.POSITION, group, lastIndex, NOTHING);
  }

  static LogRecord drop(int group) {
    return new LogRecord(Kind.DROP, group, 0, NOTHING);
  }

  int sizeBytes() {
    return PlacedRecord.HEADER_BYTES + payload.length;
  }
}
