package io.viewq.state.sessions;

import io.viewq.rows.Key;
import io.viewq.rows.RowCodec;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;

/** A session's row: all that an operation with a new highest SEQ reads. */
public final class Session {
  static final RowCodec<Session> CODEC = new Codec();

  final Key key;

  private final String worker;
  final Chain chain;

  boolean superseded;

  /** When it was opened, or last had an operation decided. */
  long activeMillis;

  /** The highest SEQ that was decided after a higher one, or 0. */
  long highestStraggler;

  Session(Key key, String worker, Chain chain) {
    this.key = key;

    this.worker = worker;
    this.chain = chain;
  }

  public String worker() {
    return worker;
  }

  String zone() {
    return key.fields().text();
  }

  String name() {
    return key.fields().skipText().text();
  }

  long highestSeq() {
    return chain.highestSeq();
  }

  private static final class Codec implements RowCodec<Session> {
    /** With a name of the usual length, and the milestones of some thousands of results. */
    private static final int HEAP_BYTES = 512;

    @Override
    public void write(Session session, RowWriter out) {
      session.chain.write(out.text(session.worker));
      out.flag(session.superseded)
          .unsigned(session.activeMillis)
          .unsigned(session.highestStraggler);
    }

    @Override
    public Session read(Key key, RowReader in) {
      Session session = new Session(key, in.text(), Chain.read(in));
      session.superseded = in.flag();
      session.activeMillis = in.unsigned();
      session.highestStraggler = in.unsigned();
      return session;
    }

    @Override
    public int heapBytes(Session session) {
      return HEAP_BYTES;
    }
  }
}
