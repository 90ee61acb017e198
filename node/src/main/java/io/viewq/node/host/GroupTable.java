package io.viewq.node.host;

import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Values by group number. It grows to fit any. One thread writes, and any may read. */
final class GroupTable<T> {
  private volatile AtomicReferenceArray<@Nullable T> slots = new AtomicReferenceArray<>(0);

  @Nullable T get(int group) {
    AtomicReferenceArray<@Nullable T> present = slots;
    return group < present.length() ? present.get(group) : null;
  }

  void put(int group, T value) {
    AtomicReferenceArray<@Nullable T> present = slots;
    if (group >= present.length()) {
      AtomicReferenceArray<@Nullable T> larger =
          new AtomicReferenceArray<>(Math.max(group + 1, 2 * present.length()));
      for (int i = 0; i < present.length(); i++) {
        larger.set(i, present.get(i));
      }
      slots = larger;
    }
    slots.set(group, value);
  }

  /** Removes and returns the group's value, which it must have. */
  @Nullable T remove(int group) {
    return slots.getAndSet(group, null);
  }
}
