package io.viewq.state.tasks;

import io.viewq.group.Invariant;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.rows.RowCodec;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.rows.Slot;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Ready tasks of one queue and priority, in claim order, as one row. It grows until it is stored
 * under its own key. It stays in its stored form, since most of the time only one of its tasks is
 * wanted.
 *
 * <p>Each task has a <em>slot</em>, and a set of slots is a long with a bit for each. A slot names
 * the task's lock, or in a {@linkplain Runs joint run} the one that no other task has.
 */
final class Run extends Slot {
  static final RowCodec<Run> CODEC = new Codec();

  static final int MOST_TASKS = Long.SIZE;

  /** The last slots are kept for the further tasks of a lock, so that most locks' tasks fit. */
  private static final int KEPT_SLOTS = 4;

  /** A look-up by id reads the whole run, so the task that reaches this size fills it. */
  private static final int FULL_BYTES = 16 << 10;

  /** A run costs the store as much as carrying this many tasks, or bytes, for a minute. */
  private static final int MOST_CARRIED_TASKS = 24;

  private static final int MOST_CARRIED_BYTES = 4 << 10;

  // Where a slot's numbers are.
  private static final int READY = 0;
  private static final int TICKET = 1;

  /** The offset of its id in the lower half, and the hash of its lock in the upper. */
  private static final int ID_AT = 2;

  private static final int FIELDS = 3;

  private static final long[] NO_SLOTS = {};

  final Key gapsKey;
  final long number;
  final Name zone;
  final Name queue;
  final boolean isJoint;

  /** Where it stands among its queue's runs. None of its tasks ranks lower. */
  final Rank start;

  /** Not stored: whether the store has been told to fetch the run after it. */
  boolean hasAskedForNext;

  /** Not stored: whether it has got a task since the last write-back. */
  boolean hasGrown;

  /** Not stored: the {@link TaskQueue#openRuns} that it was put in, until it is closed. */
  @Nullable Run @Nullable [] openAmong;

  /**
   * The header, and each task: its rank as a step from the last, its id, its lock and its details.
   */
  private final RowWriter stored;

  private int size;

  // Those of the last task, or else of the start.
  private long lastReadyMillis;
  private long lastTicket;

  // The rest is about the tasks up to this offset. Adding a task leaves it alone, since most runs
  // are written before anyone looks into them.
  private int indexedLength;
  private int indexedSize;
  private long[] slots = NO_SLOTS;

  /** The slots whose tasks have a lock. */
  private long locked;

  private Run(Key key, byte[] bytes) {
    super(key);
    this.gapsKey = Keys.gapsOf(key);
    this.number = key.fields().number();
    this.stored = RowWriter.after(bytes);
    RowReader in = new RowReader(bytes);
    Name first = in.name();
    isJoint = first.length() == 0; // No zone has that name.
    zone = isJoint ? in.name() : first;
    queue = in.name();
    start = new Rank(0, in.signed(), in.unsigned(), in.unsigned());
    indexedLength = bytes.length - in.remaining();
    index();
    size = indexedSize;
    lastReadyMillis = ofPrevious(size, READY, start.readyMillis());
    lastTicket = ofPrevious(size, TICKET, start.ticket());
  }

  /** Makes an empty run for the queue of that task, and a joint one if that has several locks. */
  static Run empty(Key key, Task like, Rank start) {
    RowWriter out = like.hasSeveralLocks() ? new RowWriter().name(Name.EMPTY) : new RowWriter();
    out.name(like.zone).name(like.queue).signed(start.value());
    return new Run(key, out.unsigned(start.readyMillis()).unsigned(start.ticket()).finish());
  }

  /** Takes a task that ranks after the others, and the lock that its slot is to name. */
  void append(Task task, @Nullable Name lock) {
    hasGrown = true;
    Invariant.check(++size <= MOST_TASKS, "a run has too many tasks");
    stored.unsigned(task.dueMillis - lastReadyMillis).unsigned(task.ticket - lastTicket);
    lastReadyMillis = task.dueMillis;
    lastTicket = task.ticket;
    int details = task.key.copySecondText(stored).optionalName(lock).beginPart();
    if (isJoint) {
      stored.optionalName(task.lock);
    }
    TaskCodec.writeDetails(task, stored);
    stored.endPart(details);
  }

  /** Makes room for about as much as another run has. */
  void expectAsMuchAs(Run other) {
    stored.resize(other.stored.size() + other.stored.size() / 8);
  }

  /** Gives back the room for further tasks. */
  void seal() {
    stored.resize(stored.size());
  }

  /** Whether it should go on growing across a write-back. */
  boolean isWorthCarrying() {
    return hasGrown && size < MOST_CARRIED_TASKS && stored.size() < MOST_CARRIED_BYTES;
  }

  boolean hasRoom() {
    return size < MOST_TASKS - KEPT_SLOTS && stored.size() < FULL_BYTES;
  }

  boolean hasRoomForSameLock() {
    return size < MOST_TASKS && stored.size() < 2 * FULL_BYTES;
  }

  int size() {
    return size;
  }

  long all() {
    return size == MOST_TASKS ? -1 : (1L << size) - 1;
  }

  Rank rank(int slot) {
    index();
    return new Rank(0, start.value(), slots[slot * FIELDS + READY], slots[slot * FIELDS + TICKET]);
  }

  Key keyOf(int slot) {
    return Key.of(Keys.TASK, zone, reader(slot));
  }

  /** Returns the slot, and those among the others whose tasks have the same lock. */
  long withLockOf(int slot, long among) {
    index();
    long own = 1L << slot;
    if ((locked & own) == 0) {
      return own;
    }
    long others = withLockHash(among & ~own, lockHash(slot));
    return others == 0 ? own : own | withLock(others, Invariant.present(lock(slot)));
  }

  boolean hasLockAmong(int slot, Set<Name> locks) {
    index();
    return !locks.isEmpty() && (locked >>> slot & 1) != 0 && locks.contains(lock(slot));
  }

  @Nullable Name lock(int slot) {
    RowReader in = reader(slot);
    in.skipText();
    return in.optionalName();
  }

  /** Returns a new object at each call. */
  Task task(int slot) {
    RowReader in = reader(slot);
    Task task = new Task(Key.of(Keys.TASK, zone, in), zone, queue);
    task.lock = in.optionalName();
    in.unsigned(); // The length of the details.
    if (isJoint) {
      task.lock = in.optionalName();
    }
    TaskCodec.readDetails(task, in);
    task.priority = start.value();
    task.dueMillis = slots[slot * FIELDS + READY];
    task.ticket = slots[slot * FIELDS + TICKET];
    return task;
  }

  /** Returns the slot whose task has the ticket, if any. Tickets rise with the slots. */
  long withTicket(long ticket) {
    index();
    if (ticket < start.ticket() || ticket > lastTicket) {
      return 0;
    }
    for (int low = 0, high = size; low < high; ) {
      int middle = (low + high) >>> 1;
      long own = slots[middle * FIELDS + TICKET];
      if (own == ticket) {
        return 1L << middle;
      } else if (own < ticket) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return 0;
  }

  /** Returns those of the slots whose tasks have the id. */
  long withId(long among, Name id) {
    return matching(among, id, false);
  }

  /** Returns those of the slots whose tasks have the lock. */
  long withLock(long among, Name lock) {
    index();
    return matching(withLockHash(among, lock.hashCode()), lock, true);
  }

  private int lockHash(int slot) {
    return (int) (slots[slot * FIELDS + ID_AT] >>> Integer.SIZE);
  }

  private long withLockHash(long among, int hash) {
    long found = 0;
    for (long left = among & locked; left != 0; left &= left - 1) {
      found |= lockHash(Long.numberOfTrailingZeros(left)) == hash ? Long.lowestOneBit(left) : 0;
    }
    return found;
  }

  private long matching(long among, Name name, boolean isLock) {
    byte[] utf8 = name.utf8();
    long found = 0;
    RowReader in = new RowReader(stored.array(), 0, stored.size());
    index();
    for (long left = among; left != 0; left &= left - 1) {
      in.seek((int) slots[Long.numberOfTrailingZeros(left) * FIELDS + ID_AT]);
      if (isLock) {
        in.skipText();
      }
      found |= in.isText(utf8) ? Long.lowestOneBit(left) : 0;
    }
    return found;
  }

  private RowReader reader(int slot) {
    index();
    return new RowReader(stored.array(), (int) slots[slot * FIELDS + ID_AT], stored.size());
  }

  private long ofPrevious(int slot, int field, long atStart) {
    return slot == 0 ? atStart : slots[(slot - 1) * FIELDS + field];
  }

  private void index() {
    if (indexedLength < stored.size()) {
      indexRest(new RowReader(stored.array(), indexedLength, stored.size()));
    }
  }

  /** Notes where the tasks are. */
  private void indexRest(RowReader in) {
    for (; in.hasMore(); indexedSize++) {
      int slot = indexedSize;
      if (slot == MOST_TASKS) {
        throw RowReader.malformed("a run has too many tasks");
      } else if (slot * FIELDS == slots.length) {
        slots = Arrays.copyOf(slots, Math.clamp(4L * slot, 4, MOST_TASKS) * FIELDS);
      }
      slots[slot * FIELDS + READY] = ofPrevious(slot, READY, start.readyMillis()) + in.unsigned();
      slots[slot * FIELDS + TICKET] = ofPrevious(slot, TICKET, start.ticket()) + in.unsigned();
      slots[slot * FIELDS + ID_AT] = (long) stored.size() - in.remaining();
      in.skipText();
      int lockLength = in.passOptionalText();
      if (lockLength >= 0) {
        locked |= 1L << slot;
        int hash = Name.hashOf(in.array(), in.offset() - lockLength, lockLength);
        slots[slot * FIELDS + ID_AT] |= (long) hash << Integer.SIZE;
      }
      in.skipPart();
    }
    indexedLength = stored.size();
  }

  private static final class Codec implements RowCodec<Run> {
    @Override
    public void write(Run run, RowWriter out) {
      out.raw(run.stored.array(), 0, run.stored.size());
    }

    @Override
    public byte[] encode(Run run, RowWriter out) {
      run.seal();
      return run.stored.array();
    }

    @Override
    public Run read(Key key, RowReader in) {
      return new Run(key, in.rest());
    }

    @Override
    public int heapBytes(Run run) {
      return 352
          + run.zone.length()
          + run.queue.length()
          + run.stored.array().length
          + Long.BYTES * FIELDS * Math.min(4 * run.size, MOST_TASKS);
    }
  }
}
