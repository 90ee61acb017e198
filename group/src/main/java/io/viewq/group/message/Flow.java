package io.viewq.group.message;

/** How messages are getting through the link to a peer, from best to worst. */
public enum Flow {
  /** None has waited for over a tenth of a second. */
  CLEAR,
  /** They wait behind others, in either direction, but bytes still arrive from the peer. */
  BEHIND,
  /** They wait and nothing arrives, or there is no link. */
  STUCK
}
