package io.viewq.simulator.disk;

import java.util.NavigableMap;
import java.util.TreeMap;

/** One directory's names as programs see them, and as a power cut is sure to leave them. */
final class SimulatedDirectory implements Inode {
  final NavigableMap<String, Inode> names = new TreeMap<>();
  final NavigableMap<String, Inode> durableNames = new TreeMap<>();

  @Override
  public long spaceBytes() {
    return names.values().stream().mapToLong(Inode::spaceBytes).sum();
  }

  @Override
  public SimulatedDirectory copy() {
    SimulatedDirectory copy = new SimulatedDirectory();
    names.forEach((name, inode) -> copy.names.put(name, inode.copy()));
    copy.durableNames.putAll(copy.names);
    return copy;
  }
}
