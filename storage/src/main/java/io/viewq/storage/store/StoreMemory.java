package io.viewq.storage.store;

/** What the store takes of the memory. It follows the heap's size, which follows the machine's. */
public final class StoreMemory {
  private static final long MIB = 1 << 20;

  private StoreMemory() {}

  /**
   * Returns the part of the heap that is the {@link BlobCache}'s. On a machine of 4 GiB it has room
   * for the filters of about 100 million ids and locks. It would fill any size with rows that are
   * used once, and leave the collector too little, so it stops at room for 400 million.
   */
  public static long hashCacheBytes() {
    return Math.min(Runtime.getRuntime().maxMemory() / 6, 512 * MIB);
  }

  /**
   * Returns RocksDB's budget, outside the heap. Blobs are cached only by the kernel, so a small
   * machine does better to leave the memory to that.
   */
  public static long nativeBytes() {
    return Math.clamp(Runtime.getRuntime().maxMemory() / 3, 128 * MIB, 512 * MIB);
  }
}
