package io.viewq.state.access;

/** What a node knows of the cluster's revocations, for its groups to copy. For any thread. */
public interface RevocationSource {
  /** Returns the same object for as long as nothing changes. */
  RevokedTokens known();

  /** Adds a group's own copy, which may have some that a recovered directory has lost. */
  void add(RevokedTokens ofGroup);

  /**
   * Has the node ask the directory, and returns a ticket for {@link #isAnswered}.
   *
   * @param isRecovered whether the group was. The directory may then have been too, so the node
   *     also asks every group that it can reach
   */
  long ask(boolean isRecovered);

  /** Whether {@link #known} now has all that the directory had when the ticket was drawn. */
  boolean isAnswered(long ticket);
}
