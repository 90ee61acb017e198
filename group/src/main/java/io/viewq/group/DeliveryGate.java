package io.viewq.group;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/** Keeps an entry from the application until its host can do what applying it takes. */
public interface DeliveryGate {
  DeliveryGate OPEN = _ -> Optional.empty();

  /**
   * Why an entry must wait.
   *
   * @param waitingFor completes "it waits for", for people
   * @param isLasting whether it may take an operator, so that later entries should not pile up
   */
  record Obstacle(String waitingFor, boolean isLasting) {}

  /** Is asked before each delivery, and at each tick for as long as it has an obstacle. */
  Optional<Obstacle> obstacleTo(List<ByteBuffer> messages);
}
