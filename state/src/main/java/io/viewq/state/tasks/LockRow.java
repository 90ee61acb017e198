package io.viewq.state.tasks;

import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.rows.RowCache;
import io.viewq.rows.RowCodec;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.rows.Rows;
import io.viewq.rows.Slot;
import io.viewq.rows.Table;
import org.jspecify.annotations.Nullable;

/** A lock's row. A lock has none while all of this is at its default, as nearly all are. */
final class LockRow extends Slot {
  static final int DEFAULT_CAPACITY = 1;

  int capacity = DEFAULT_CAPACITY;

  /** Ranks it among the {@link Keys#capacities} while its capacity is not the default. */
  long capacityTicket;

  /** How many tasks hold it. */
  int held;

  /**
   * The task that took it while nobody held it, and that task's holder, for as long as it holds the
   * lock. The others are in {@link Keys#laterHolders}.
   */
  @Nullable Key task;

  @Nullable Name worker;

  /** How many of its ready and delayed tasks need other locks too. */
  long wanting;

  /**
   * The only such task, until there is a second and both go to {@link Keys#wanting}. So a pallet's
   * lock mostly takes one row.
   */
  @Nullable IndexEntry loneWanting;

  /** Its place among the {@link LockAlarms} while it is {@linkplain KeptLocks kept}. */
  @Nullable Rank keptAlarm;

  /** It outlasts the alarm, for as long as a task with several locks wants this one. */
  @Nullable Keeping keeping;

  /**
   * Knowing that no lane is parked spares the store a look-up when the lock is freed. Replicas may
   * differ in whether they know it, as the rows of release 0.1.0 do not say.
   */
  boolean mayHaveParked;

  LockRow(Key key) {
    super(key);
  }

  static Rows<LockRow> rowsIn(RowCache cache) {
    return cache
        .countedRows(Table.ROWS, new Codec(), Keys.HOLDER_CENSUS)
        .carriedUnder(Keys.CARRIED_HOLDERS);
  }

  /** Makes the row that a joint run has stood for. */
  static LockRow wantedOnlyBy(Key key, TaskQueue queue, Task task) {
    LockRow row = new LockRow(key);
    row.wanting = 1;
    row.loneWanting = new IndexEntry(task.claimRank().inQueue(queue.number), task.key);
    return row;
  }

  /** Whether {@link #wantedOnlyBy} could make it again. */
  boolean isOnlyWantedByOne() {
    return loneWanting != null
        && held == 0
        && capacity == DEFAULT_CAPACITY
        && keptAlarm == null
        && keeping == null
        && !mayHaveParked;
  }

  boolean isFull() {
    return held >= capacity;
  }

  boolean hasOnePlaceLeft() {
    return held + 1 == capacity;
  }

  boolean isBlank() {
    return held == 0 && isPlain();
  }

  private boolean isPlain() {
    return capacity == DEFAULT_CAPACITY && wanting == 0 && keptAlarm == null;
  }

  /** A plain lock with one holder has the form of level 2. Any other begins with no worker. */
  private static final class Codec implements RowCodec<LockRow> {
    @Override
    public void write(LockRow row, RowWriter out) {
      if (!row.isPlain() || row.held != 1 || row.task == null) {
        out.optionalName(null)
            .unsigned(row.capacity)
            .unsigned(row.capacityTicket)
            .unsigned(row.held)
            .unsigned(row.wanting);
        LockAlarms.write(row.keptAlarm, out);
        out.flag(row.loneWanting != null);
        if (row.loneWanting != null) {
          row.loneWanting.target().copySecondText(row.loneWanting.rank().write(out));
        }
      }
      out.optionalName(row.worker);
      if (row.task != null) {
        row.task.copySecondText(out);
      }
      out.flag(row.mayHaveParked);
      if (row.keeping != null) {
        row.keeping.write(out);
      }
    }

    @Override
    public LockRow read(Key key, RowReader in) {
      LockRow row = new LockRow(key);
      row.held = 1;
      row.worker = in.optionalName();
      if (row.worker == null) {
        row.capacity = in.unsignedInt();
        row.capacityTicket = in.unsigned();
        row.held = in.unsignedInt();
        row.wanting = in.unsigned();
        row.keptAlarm = LockAlarms.read(in);
        row.loneWanting = in.flag() ? new IndexEntry(Rank.read(in), taskOf(key, in)) : null;
        row.worker = in.optionalName();
      }
      if (row.worker != null) {
        row.task = taskOf(key, in);
      }
      row.mayHaveParked = !in.hasMore() || in.flag(); // Release 0.1.0 wrote no flag.
      row.keeping = in.hasMore() ? Keeping.read(in) : null;
      return row;
    }

    @Override
    public int heapBytes(LockRow row) {
      return 160
          + (row.worker == null ? 0 : row.worker.length())
          + (row.task == null ? 0 : row.task.length())
          + (row.keptAlarm == null ? 0 : 48)
          + (row.keeping == null ? 0 : 56)
          + (row.loneWanting == null ? 0 : 128 + row.loneWanting.target().length());
    }

    private static Key taskOf(Key lock, RowReader id) {
      return Key.of(Keys.TASK, lock.fields().name(), id);
    }
  }
}
