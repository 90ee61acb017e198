package io.viewq.storage;

import io.viewq.storage.identity.Owner;
import java.nio.file.Path;

/**
 * What an operator decides about a node's storage.
 *
 * @param memoryBytes the store's budget outside the heap, whatever it holds
 * @param transferBytesPerSecond shared by all the snapshots that the node is sending
 */
public record StorageConfig(
    Path directory, Owner owner, long memoryBytes, long transferBytesPerSecond) {
  public static final long DEFAULT_MEMORY_BYTES = 512L << 20;
  public static final long DEFAULT_TRANSFER_BYTES_PER_SECOND = 128L << 20;

  public StorageConfig(Path directory, Owner owner) {
    this(directory, owner, DEFAULT_MEMORY_BYTES, DEFAULT_TRANSFER_BYTES_PER_SECOND);
  }
}
