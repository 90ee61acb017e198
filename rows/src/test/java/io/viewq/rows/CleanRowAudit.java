package io.viewq.rows;

import java.util.Arrays;
import java.util.HexFormat;

/**
 * Finds a row that was changed in place and never put. Such a change lasts only until the row
 * leaves the cache, which happens at another moment on each replica.
 */
public final class CleanRowAudit {
  private CleanRowAudit() {}

  /** Fails unless each cached row that counts as written equals the store's. */
  public static void check(RowCache cache) {
    for (Slot slot = cache.clean.oldest(); slot != null; slot = slot.next) {
      byte[] stored = slot.rows.uncachedBytes(slot.key);
      byte[] cached = slot.rows.encode(slot).value();
      // A hash segment is deleted by its range, and nothing asks for its cached rows after that.
      boolean isDropped = stored == null && slot.rows.table == Table.HASHES;
      if (!isDropped && !Arrays.equals(stored, cached)) {
        throw new AssertionError(
            "row %s was changed from %s to %s, and not saved"
                .formatted(hex(slot.keyBytes), hex(stored), hex(cached)));
      }
    }
  }

  private static String hex(byte[] bytes) {
    return bytes == null ? "nothing" : HexFormat.of().formatHex(bytes);
  }
}
