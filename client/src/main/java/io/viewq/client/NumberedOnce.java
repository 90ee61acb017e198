package io.viewq.client;

import io.viewq.client.io.Frame;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An operation's request, which takes its session's next number when it is first needed. So numbers
 * normally rise in the order of starting, which is what lets operations be pipelined.
 */
final class NumberedOnce implements Supplier<Request> {
  private final Session session;
  private final Write.Builder write;
  private final Function<Request, Frame> encoder;
  private @Nullable Request request;
  private boolean isShared;

  NumberedOnce(Session session, Write.Builder write, Function<Request, Frame> encoder) {
    this.encoder = encoder;
    this.session = session;
    this.write = write;
  }

  @Override
  public synchronized Request get() {
    if (request == null) {
      return takeNumber();
    }
    isShared = true;
    return request;
  }

  /** Takes a new number, unless the application or a second run may rely on the present one. */
  synchronized @Nullable Request renumber() {
    return isShared ? null : takeNumber();
  }

  /** Takes what {@link #get} has returned. */
  Frame encode(Request numbered) {
    return encoder.apply(numbered);
  }

  private Request takeNumber() {
    write.setSession(session.id()).setSeq(session.nextSeq());
    request = session.zone().request().setWrite(write).build();
    return request;
  }
}
