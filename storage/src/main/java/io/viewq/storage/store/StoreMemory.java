package io.viewq.storage.store;

/** What the store takes of the memory. It follows the heap's size, which follows the machine's. */
public final class StoreMemory {
  private static final long MIB = 1 << 20;

  private StoreMemory() {}

  /**
   * Returns the store's part of the heap, which is mostly for the filters of hash indexes. On a
   * machine of 4 GiB it has room for those of about 70 million ids and locks, and at most for 300
   * million.
   */
  public static long hashCacheBytes() {
    return Math.min(Runtime.getRuntime().maxMemory() / 6, 512 * MIB);
  }

  /** Returns the part of that for the {@link KeyFilter}s. */
  static long keyFilterBytes() {
    return hashCacheBytes() / 8;
  }

  /** Returns the rest, for the {@link BlobCache}s. */
  static long blobCacheBytes() {
    return hashCacheBytes() - keyFilterBytes();
  }

  /**
   * Returns RocksDB's budget, outside the heap. Blobs are cached only by the kernel, so a small
   * machine does better to leave the memory to that.
   */
  public static long nativeBytes() {
    return Math.clamp(Runtime.getRuntime().maxMemory() / 3, 128 * MIB, 512 * MIB);
  }
}
