package io.viewq.client;

import io.viewq.protocol.wire.Reply;

/**
 * The cluster and this client do not accept each other's certificate, token or cluster id ({@code
 * UNAUTHENTICATED}), or the token does not allow the call ({@code FORBIDDEN}). This call applied
 * nothing, in this run or an earlier one, and trying again with the same settings will not help.
 */
public final class AccessException extends ViewqException {
  private static final long serialVersionUID = 1;

  AccessException(Reply reply) {
    super(reply);
  }
}
