package io.viewq.node.peer;

/**
 * What this node's map says of the name in a hello. This is the table of which links its sender may
 * have, and of what its certificate must prove.
 */
enum Standing {
  /** The map has the name, and the sender claims no other address for it. */
  LISTED(/* isGuest= */ false),
  /** The name has never been used: the map is too old, or a recovery has forgotten the node. */
  UNLISTED(/* isGuest= */ false),
  /** The map has the name at another address, as after a recovery of the directory. */
  NAMESAKE(/* isGuest= */ true),
  REMOVED(/* isGuest= */ true);

  /** See {@link Introduction#GUEST}. */
  final boolean isGuest;

  Standing(boolean isGuest) {
    this.isGuest = isGuest;
  }

  /** All but the listed only exchange maps, by which one end learns what the other has become. */
  boolean mayUse(Purpose purpose) {
    return this == LISTED || purpose == Purpose.DIRECTORY;
  }

  /**
   * Whether the certificate needs the node's {@code viewq:} name. A host proves a node only if the
   * map gives it, since the authority may sign for any host, and the sender chooses what it claims.
   */
  boolean needsNameInCertificate() {
    return this != LISTED;
  }
}
