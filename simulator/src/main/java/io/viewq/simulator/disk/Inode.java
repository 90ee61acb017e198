package io.viewq.simulator.disk;

/** What a name in a simulated directory stands for. */
sealed interface Inode permits SimulatedFile, SimulatedDirectory {
  /** Returns the space that this and all below it take. */
  long spaceBytes();

  /** Returns a deep copy of what programs see now, all of it durable. */
  Inode copy();
}
