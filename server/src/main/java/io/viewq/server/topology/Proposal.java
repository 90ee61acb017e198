package io.viewq.server.topology;

/**
 * A change, and how to go about it.
 *
 * @param dryRun only says what the map would become
 * @param force goes ahead even if one rack's failure could then stop a group
 */
public record Proposal(Change change, boolean dryRun, boolean force) {
  public static Proposal of(Change change) {
    return new Proposal(change, /* dryRun= */ false, /* force= */ false);
  }
}
