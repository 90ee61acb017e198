package io.viewq.protocol;

/** What one request may contain. */
public final class Limits {
  public static final int NAME_BYTES = 200;
  public static final int PAYLOAD_BYTES = 256 << 10;
  public static final int REQUEST_BYTES = 4 << 20;
  public static final int TASKS_PER_REQUEST = 1_000;
  public static final int DEFAULT_PAGE_SIZE = 100;
  public static final int EVENTS_PER_PAGE = 10_000;
  public static final int DEFAULT_EVENTS_PER_PAGE = 1_000;
  public static final int HISTORY_EVENTS = 100;
  public static final int QUEUES_PER_CLAIM = 32;
  public static final int AWAITED_TASKS = 100;
  public static final int LINKS_SEARCHED_FOR_CYCLE = 5_000;
  public static final int LOCKS_PER_TASK = 8;
  public static final int LOCK_CAPACITY = 1_000_000;
  public static final int LISTED_HOLDERS = 1_000;
  public static final int QUEUES_PER_TOKEN = 100;
  public static final int WAIT_MILLIS = 60_000;
  public static final int JSON_DEPTH = 64;

  /** Each task has room for a result or a reason of this size, even on a full disk. */
  public static final int SLIGHT_TEXT_BYTES = 128;

  /** The largest integer that every JSON parser reads exactly; bounds priorities and durations. */
  public static final long EXACT_INTEGER = (1L << 53) - 1;

  private Limits() {}
}
