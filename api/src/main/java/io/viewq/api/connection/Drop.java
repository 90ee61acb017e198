package io.viewq.api.connection;

/** Why the node ended a connection. */
public enum Drop {
  TOO_MANY_CONNECTIONS,
  NO_TOKEN_WHEN_FULL,
  PLAIN_TEXT,
  FAILED_HANDSHAKE,
  SLOW_HANDSHAKE,
  UNAUTHENTICATED,
  BUFFERS_FULL,
  SLOW_REQUEST,
  NOT_READING,
  BROKEN_FRAMING,
  INTERNAL_ERROR
}
