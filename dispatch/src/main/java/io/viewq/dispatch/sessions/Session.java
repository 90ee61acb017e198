package io.viewq.dispatch.sessions;

import io.viewq.dispatch.store.Key;
import io.viewq.dispatch.store.RowCodec;
import io.viewq.dispatch.store.RowReader;
import io.viewq.dispatch.store.RowWriter;

/** A session's row: all that an operation with a new highest SEQ reads. */
public final class Session {
  static final RowCodec<Session> CODEC = new Codec();

  final Key key;
  final String zone;
  private final String worker;
  final Chain chain;

  boolean superseded;

  /** When it was opened, or last had an operation decided. */
  long activeMillis;

  /** The highest SEQ that was decided after a higher one, or 0. */
  long highestStraggler;

  Session(Key key, String zone, String worker, Chain chain) {
    this.key = key;
    this.zone = zone;
    this.worker = worker;
    this.chain = chain;
  }

  public String worker() {
    return worker;
  }

  String name() {
    return key.fields().text();
  }

  long highestSeq() {
    return chain.newest().seq();
  }

  private static final class Codec implements RowCodec<Session> {
    private static final int FIXED_HEAP_BYTES = 240;
    private static final int LINK_HEAP_BYTES = 48;

    @Override
    public void write(Session session, RowWriter out) {
      session.chain.write(out.text(session.zone).text(session.worker));
      out.flag(session.superseded)
          .unsigned(session.activeMillis)
          .unsigned(session.highestStraggler);
    }

    @Override
    public Session read(Key key, RowReader in) {
      Session session = new Session(key, in.text(), in.text(), Chain.read(in));
      session.superseded = in.flag();
      session.activeMillis = in.unsigned();
      session.highestStraggler = in.unsigned();
      return session;
    }

    @Override
    public int heapBytes(Session session) {
      return FIXED_HEAP_BYTES
          + session.zone.length()
          + session.worker.length()
          + LINK_HEAP_BYTES * session.chain.links();
    }
  }
}
