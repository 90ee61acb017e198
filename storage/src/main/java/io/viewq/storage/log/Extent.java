package io.viewq.storage.log;

/** Where a record lies in its segment. */
record Extent(int offset, int sizeBytes) {
  static final Extent NONE = new Extent(0, 0);
}
