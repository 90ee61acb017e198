package io.viewq.rows;

/** What a replica is told of the space on its group's disks. It is cheap to ask, on any thread. */
public interface DiskRoom {
  /**
   * How often the room for finishing a task counts its names: two events and the finished task
   * repeat them. The copy that is freed with the task pays for a third event, such as its
   * unblocking.
   */
  int COPIES_OF_NAMES = 3;

  /** Disks that never fill. */
  DiskRoom UNLIMITED =
      new DiskRoom() {
        @Override
        public boolean admits(Growth growth) {
          return true;
        }

        @Override
        public boolean admitsLastingAfter(long owedBytes) {
          return true;
        }

        @Override
        public long bulkChangeBytes() {
          return 0;
        }

        @Override
        public long unreservedBytes() {
          return Long.MAX_VALUE;
        }

        @Override
        public void reserve(long bytes) {}

        @Override
        public long mostUnwrittenBytes() {
          return Long.MAX_VALUE;
        }
      };

  /** Whether there is room for an operation of that kind, for which bytes have been reserved. */
  boolean admits(Growth growth);

  /** Whether there is room for {@link Growth#LASTING} once that much more has been written. */
  boolean admitsLastingAfter(long owedBytes);

  /** Whether this node's own disk has been measured, and is not low. */
  default boolean isAmpleHere() {
    return false;
  }

  /** Returns the most that an event for each of the node's tasks takes. */
  long bulkChangeBytes();

  /** Returns how much more the operations that this node has in flight may turn out to add. */
  long unreservedBytes();

  /** Counts that much more as in flight, or less if it is negative. */
  void reserve(long bytes);

  /** Returns how much a group may have changed in its cache, which the room does not count. */
  long mostUnwrittenBytes();
}
