package io.viewq.state.events;

/**
 * The stored form of consecutive events. An event's number is its block's times {@link #SLOTS},
 * plus its place there, so finding one takes no index.
 *
 * <p>A block has three columns, since like bytes compress better together: numbers, shared names,
 * and each event's own texts. Times and positions are steps from the event before. A shared name,
 * such as a zone's or a worker's, is spelled once and then referred to by its place. Each event
 * begins with its kind and a bit for each field that it has, so further fields need no new format.
 */
final class Block {
  static final int SLOTS = 256;

  /** Reading one event reads its whole block, so the event that reaches this size is the last. */
  static final int FULL_BYTES = 16 << 10;

  static final int KIND = 0xF;
  static final int HAS_WORKER = 1 << 4;
  static final int IS_BY_WORKER = 1 << 5;
  static final int HAS_LOCK = 1 << 6;
  static final int IS_BY_OTHER = 1 << 7;
  static final int HAS_RESULT = 1 << 8;
  static final int HAS_LARGE_RESULT = 1 << 9;
  static final int HAS_REASON = 1 << 10;
  static final int HAS_TAG = 1 << 11;

  /** The number of its further locks is among the numbers, and they follow the first's text. */
  static final int HAS_LOCKS = 1 << 12;

  static final int ALL_BITS = (1 << 13) - 1;

  /** Stands for a shared name that the block has not had yet. The others count from 1. */
  static final int NEW_NAME = 0;

  private Block() {}
}
