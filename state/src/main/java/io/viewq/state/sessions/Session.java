package io.viewq.state.sessions;

import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.rows.RowCodec;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.rows.SharedNames;
import io.viewq.rows.Slot;

/** A session's row: all that an operation with a new highest SEQ reads. */
public final class Session extends Slot {
  /** That which ends its name. */
  final long number;

  final Chain chain;

  boolean superseded;

  /** When it was opened, or last had an operation decided. */
  long activeMillis;

  /** The highest SEQ that was decided after a higher one, or 0. */
  long highestStraggler;

  private final Name zone;
  private final Name worker;
  private final CachedSessions cached;

  private Session(Key key, Name worker, Chain chain, Codec codec) {
    super(key);
    Key.Reader fields = key.fields();
    this.zone = codec.names().of(fields.text());
    this.number = SessionNames.numberIn(fields.text());
    this.worker = worker;
    this.chain = chain;
    this.cached = codec.cached();
  }

  public Name zone() {
    return zone;
  }

  public Name worker() {
    return worker;
  }

  public long number() {
    return number;
  }

  public String name() {
    return key.secondText();
  }

  long highestSeq() {
    return chain.highestSeq();
  }

  @Override
  protected long touch() {
    return super.touch() + number + chain.highestSeq() + worker.length();
  }

  @Override
  protected void enteredCache() {
    cached.add(this);
  }

  @Override
  protected void leftCache() {
    cached.remove(this);
  }

  /** Makes and stores the sessions of one cache. */
  record Codec(SharedNames names, CachedSessions cached) implements RowCodec<Session> {
    /** With a name of the usual length, and the milestones of some thousands of results. */
    private static final int HEAP_BYTES = 512;

    Session create(Key key, String worker) {
      return new Session(key, Name.of(worker), new Chain(), this);
    }

    @Override
    public void write(Session session, RowWriter out) {
      session.chain.write(out.name(session.worker));
      out.flag(session.superseded)
          .unsigned(session.activeMillis)
          .unsigned(session.highestStraggler);
    }

    @Override
    public Session read(Key key, RowReader in) {
      Session session = new Session(key, in.name(), Chain.read(in), this);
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
