package io.viewq.storage;

import io.viewq.rows.DiskRoom;
import io.viewq.storage.disk.CopyRoom;

/** How much room a node's disk has. It is cheap to ask, on any thread. */
public interface DiskSpace {
  /** Returns the free space, less what has been taken on and is still to be written. */
  long roomBytes();

  /** Returns how much of the store must go for the disk not to be low, or 0. */
  long lackingBytes();

  /** Returns how much more the disk can take before it is low. */
  default long spareBytes() {
    return lackingBytes() > 0 ? 0 : roomBytes();
  }

  /** Whether the disk would be low even if it kept no room for finishing its tasks. */
  default boolean isNearItsReserve() {
    return lackingBytes() > 0;
  }

  /** See {@link Reserve#shortageAt}. */
  int shortage();

  /** Whether the node's own store takes much of the disk, rather than other programs' files. */
  boolean isStoreLarge();

  /** Returns what must be asked before any whole copy of a group. */
  CopyRoom copyRoom();

  /** Returns the room of a group that needs this disk, and another that has that shortage. */
  DiskRoom roomOf(int group, int otherShortage);
}
