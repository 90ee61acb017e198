package io.viewq.simulator.disk;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A create, delete or rename that is not yet durable. It survives a power cut whole or not at all.
 */
record NameChange(List<Binding> bindings) {
  /** What one name stands for after the change; nothing if it is gone. */
  record Binding(SimulatedDirectory directory, String name, @Nullable Inode inode) {
    private void applyTo(Map<String, Inode> names) {
      if (inode == null) {
        names.remove(name);
      } else {
        names.put(name, inode);
      }
    }
  }

  void makeVisible() {
    bindings.forEach(binding -> binding.applyTo(binding.directory.names));
  }

  void makeDurable() {
    bindings.forEach(binding -> binding.applyTo(binding.directory.durableNames));
  }

  boolean touches(SimulatedDirectory directory) {
    return bindings.stream().anyMatch(binding -> binding.directory.equals(directory));
  }
}
