package io.viewq.dispatch.access;

/** What a node knows of the cluster's revocations, for its groups to copy. For any thread. */
public interface RevocationSource {
  /** Returns the same object for as long as nothing changes. */
  RevokedTokens known();

  /** Has the node ask the directory, and returns a ticket for {@link #isAnswered}. */
  long ask();

  /** Whether {@link #known} now has all that the directory had when the ticket was drawn. */
  boolean isAnswered(long ticket);
}
