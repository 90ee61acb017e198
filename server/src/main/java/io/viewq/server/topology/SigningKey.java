package io.viewq.server.topology;

import java.util.List;

/**
 * A key against which some node has checked tokens. An id does not say which key signed its token,
 * so it is dropped only with all the keys that were in use before it was revoked.
 *
 * @param retired whether all its tokens are revoked
 * @param revokedBefore the ids that were revoked after the previous key was first seen, and before
 *     this one was
 */
public record SigningKey(String fingerprint, boolean retired, List<String> revokedBefore) {
  public SigningKey {
    revokedBefore = List.copyOf(revokedBefore);
  }
}
