package io.viewq.storage.identity;

import java.io.IOException;

/** A witness in a memory-mapped file under {@code /dev/shm}. */
public final class MappedWitness {
  private MappedWitness() {}

  /** Deletes a node's witness, as when its cluster is thrown away. */
  public static void delete(Owner owner) throws IOException {}
}
