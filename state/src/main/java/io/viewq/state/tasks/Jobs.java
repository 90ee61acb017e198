package io.viewq.state.tasks;

import io.viewq.rows.Key;
import io.viewq.rows.RowCache;
import io.viewq.rows.RowCodec;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.rows.Rows;
import io.viewq.rows.Table;

/**
 * The group's unfinished {@linkplain Job jobs}. While there are any, the sequencer sends one timer
 * message after another, and each takes a bounded number of steps. A job that uses them up goes to
 * the back, so a long one delays a short one by one message.
 */
final class Jobs {
  private final Key inTurn = Keys.jobsInTurn();

  private final Rows<Job> rows;
  private final Indexes indexes;

  Jobs(RowCache cache, Indexes indexes) {
    this.rows = cache.countedRows(Table.ROWS, new Codec(), Keys.JOB_CENSUS);
    this.indexes = indexes;
  }

  boolean isEmpty() {
    return rows.count() == 0;
  }

  /** Puts the job behind all others. No row leaves the cache. */
  void add(Job job) {
    IndexEntry last = indexes.floor(inTurn, Rank.ofTicket(Long.MAX_VALUE));
    long turn = last == null ? 0 : last.rank().ticket() + 1;
    Key key = Keys.job(turn);
    rows.create(key, job);
    indexes.add(inTurn, Rank.ofTicket(turn), key);
    if (job instanceof Cascade cascade) {
      indexes.add(cascadesIn(cascade.zone()), Rank.ofTicket(turn), key);
    }
  }

  boolean hasCascadeIn(String zone) {
    return !isEmpty() && !indexes.isEmpty(cascadesIn(zone));
  }

  /** The part of the jobs that are a zone's cascades has an index of its own. */
  private Key cascadesIn(String zone) {
    return Key.tagged(inTurn.bytes()[0]).text(zone).build();
  }

  /** Gives the jobs their turns until the message's steps are used up. */
  void advance(Tables tables, Lifecycle lifecycle, long nowMillis) {
    while (!isEmpty() && tables.budget().stepsLeft() > 0) {
      tables.room().make();
      IndexEntry first = Linked.row(indexes.first(inTurn), inTurn);
      Job job = Linked.row(rows.get(first.target()), first.target());
      rows.discard(first.target());
      indexes.remove(inTurn, first.rank());
      if (job instanceof Cascade cascade) {
        indexes.remove(cascadesIn(cascade.zone()), first.rank());
      }
      Job rest = job.advance(tables, lifecycle, nowMillis);
      if (rest != null) {
        add(rest);
      }
      tables.budget().takeStep(); // Any number of jobs may find nothing left to do.
    }
  }

  private static final class Codec implements RowCodec<Job> {
    @Override
    public void write(Job job, RowWriter out) {
      job.write(out);
    }

    @Override
    public Job read(Key key, RowReader in) {
      return Job.read(in);
    }

    /** A job has a cursor and a few names. */
    @Override
    public int heapBytes(Job job) {
      return 512;
    }
  }
}
