package io.viewq.node.peer;

import io.netty.handler.codec.DecoderException;

/** The other end sent what no node sends. That ends its connection, and nothing else. */
public final class BadFrameException extends DecoderException {
  private static final long serialVersionUID = 1;

  public BadFrameException(String message) {
    super(message);
  }

  public BadFrameException(String message, Throwable cause) {
    super(message, cause);
  }
}
