package io.viewq.client;

import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import java.io.Serializable;
import org.jspecify.annotations.Nullable;

/** Names one operation for ever. Its text is {@code SESSION:SEQ}, as in the HTTP API. */
public final class OperationId implements Serializable {
  private static final long serialVersionUID = 1;

  private final String session;
  private final long seq;

  public OperationId(String session, long seq) {
    this.session = session;
    this.seq = seq;
  }

  static OperationId of(Write write) {
    return new OperationId(write.getSession(), write.getSeq());
  }

  /** Returns the ID of the operation that the request makes, or asks about. */
  static OperationId in(Request request) {
    switch (request.getKindCase()) {
      case RESOLVE:
        return new OperationId(request.getResolve().getSession(), request.getResolve().getSeq());
      case GET_OPERATION:
        return new OperationId(
            request.getGetOperation().getSession(), request.getGetOperation().getSeq());
      default:
        return of(request.getWrite());
    }
  }

  /** Reads what {@link #toString} wrote. */
  public static OperationId parse(String text) {
    if (!text.matches(".+:[1-9][0-9]*")) {
      throw new IllegalArgumentException("an operation ID is SESSION:SEQ, not '" + text + "'");
    }
    int colon = text.lastIndexOf(':');
    return new OperationId(text.substring(0, colon), Long.parseLong(text.substring(colon + 1)));
  }

  public String session() {
    return session;
  }

  public long seq() {
    return seq;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof OperationId
        && ((OperationId) other).session.equals(session)
        && ((OperationId) other).seq == seq;
  }

  @Override
  public int hashCode() {
    return 31 * session.hashCode() + Long.hashCode(seq);
  }

  @Override
  public String toString() {
    return session + ":" + seq;
  }
}
