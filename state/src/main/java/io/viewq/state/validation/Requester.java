package io.viewq.state.validation;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.Request;
import io.viewq.rows.RowWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A request's {@code acting_as} and {@code bearer}. A connection makes one for all its requests.
 */
public final class Requester {
  public static final Requester NONE = new Requester("", null);

  private final String actingAs;
  private final byte[] actingAsBytes;
  private final @Nullable Bearer bearer;
  private volatile byte @Nullable [] wireBytes;

  /** Takes the empty name for a sender that may act as any worker. */
  public Requester(String actingAs, @Nullable Bearer bearer) {
    this.actingAs = actingAs;
    this.actingAsBytes = actingAs.getBytes(UTF_8);
    this.bearer = bearer;
  }

  static Requester of(String actingAs, @Nullable Bearer bearer) {
    return actingAs.isEmpty() && bearer == null ? NONE : new Requester(actingAs, bearer);
  }

  String actingAs() {
    return actingAs;
  }

  public @Nullable Bearer bearer() {
    return bearer;
  }

  /** Returns this one, with the fields that it lacks taken from the other. */
  Requester over(Requester other) {
    boolean takesName = actingAs.isEmpty() && !other.actingAs.isEmpty();
    return takesName || (bearer == null && other.bearer != null)
        ? new Requester(
            takesName ? other.actingAs : actingAs, bearer == null ? other.bearer : bearer)
        : this;
  }

  boolean isSameAs(Requester other) {
    return actingAs.equals(other.actingAs) && Objects.equals(bearer, other.bearer);
  }

  Request addTo(Request request) {
    if (actingAs.isEmpty() && bearer == null) {
      return request;
    }
    Request.Builder changed = request.toBuilder();
    if (!actingAs.isEmpty()) {
      changed.setActingAs(actingAs);
    }
    return (bearer == null ? changed : changed.setBearer(bearer)).build();
  }

  void writeActingAs(RowWriter out) {
    out.unsigned(actingAsBytes.length + 1L).raw(actingAsBytes, 0, actingAsBytes.length);
  }

  /**
   * Returns the two fields as a frame has them. They can be appended to a frame that has neither.
   */
  byte[] wireBytes() {
    byte[] bytes = wireBytes;
    if (bytes == null) {
      bytes = addTo(Request.getDefaultInstance()).toByteArray();
      wireBytes = bytes;
    }
    return bytes;
  }
}
