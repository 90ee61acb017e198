package io.viewq.storage.store;

import io.viewq.storage.disk.DamageException;
import io.viewq.storage.disk.DiskFullException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Sorts RocksDB's failures into a full disk, damage, and the rest. */
final class RocksErrors {
  private RocksErrors() {}

  static boolean isDiskFull(@Nullable Status status) {
    return status != null && status.getSubCode() == Status.SubCode.NoSpace;
  }

  static IOException translate(RocksDBException failure) {
    Status status = failure.getStatus();
    String message = String.valueOf(failure.getMessage());
    if (isDiskFull(status)) {
      return new DiskFullException("the store");
    }
    boolean corrupt = status != null && status.getCode() == Status.Code.Corruption;
    // RocksDB's Java status has no code for a missing file or table.
    if (corrupt
        || message.contains("No such file or directory")
        || message.contains("Column family not found")) {
      return new DamageException("the store is damaged: " + message, failure);
    }
    return new IOException("the store failed: " + message, failure);
  }
}
