package io.viewq.client;

import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An operation's request, which takes its session's next number when it is first needed. So numbers
 * normally rise in the order of starting, which is what lets operations be pipelined.
 */
final class NumberedOnce implements Supplier<Request> {
  private final Session session;
  private final Write.Builder write;
  private @Nullable Request request;

  NumberedOnce(Session session, Write.Builder write) {
    this.session = session;
    this.write = write;
  }

  @Override
  public synchronized Request get() {
    if (request == null) {
      write.setSession(session.id()).setSeq(session.nextSeq());
      request = session.zone().request().setWrite(write).build();
    }
    return request;
  }
}
