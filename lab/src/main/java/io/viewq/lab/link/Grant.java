package io.viewq.lab.link;

import org.jspecify.annotations.Nullable;

/**
 * A task as a claim gave it out, or as a look-up showed it, without a token. An aisle is its second
 * lock.
 */
public record Grant(
    String id,
    String queue,
    byte[] payload,
    long priority,
    int attempt,
    long token,
    @Nullable String lock,
    @Nullable String aisle) {
  public Grant(
      String id,
      String queue,
      byte[] payload,
      long priority,
      int attempt,
      long token,
      @Nullable String lock) {
    this(id, queue, payload, priority, attempt, token, lock, null);
  }
}
