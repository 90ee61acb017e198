package io.viewq.state.sessions;

import static java.util.Objects.requireNonNull;

import io.viewq.rows.Key;
import org.jspecify.annotations.Nullable;

/**
 * The sessions that are in the cache, by the numbers that end their names. Finding one here neither
 * spells nor hashes its key.
 */
final class CachedSessions {
  private static final int LEAST_CELLS = 8;

  /** Unknown to clients, who have some say in the numbers. It changes no answer. */
  private final int seed = System.identityHashCode(this);

  /** At most half are in use, and a session is in the first free one from its hash on. */
  private @Nullable Session[] cells = new Session[LEAST_CELLS];

  /**
   * The {@link #markOf mark} of each cell's session, or 0. A search would otherwise miss the
   * processor's cache on each session that it passes.
   */
  private int[] marks = new int[LEAST_CELLS];

  private int size;

  /** Returns the session whose zone and name are in those parts of the array. */
  @Nullable Session find(byte[] names, int zoneAt, int zoneLength, int nameAt, int nameLength) {
    int mark = markOf(SessionNames.numberIn(names, nameAt, nameLength));
    for (int cell = nextWith(mark, mark); marks[cell] != 0; cell = nextWith(mark, cell + 1)) {
      Session session = requireNonNull(cells[cell]);
      if (session.hasTexts(names, zoneAt, zoneLength, nameAt, nameLength)) {
        return session;
      }
    }
    return null;
  }

  /** See {@link SessionTable#touch}. */
  long touch(long[] numbers, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      int cell = markOf(numbers[i]) & (cells.length - 1);
      sum += marks[cell] + (cells[cell] == null ? 0 : 1);
    }
    for (int i = 0; i < count; i++) {
      int mark = markOf(numbers[i]);
      Session session = cells[nextWith(mark, mark)];
      sum += session == null ? 0 : session.touch();
    }
    return sum;
  }

  void add(Session session) {
    if (2 * ++size > cells.length) {
      resize(2 * cells.length);
    }
    place(markOf(session.number), session);
  }

  /** Takes one that it has, and moves up those that had to pass its cell. */
  void remove(Session session) {
    int mask = cells.length - 1;
    int mark = markOf(session.number);
    int gap = nextWith(mark, mark);
    while (!requireNonNull(cells[gap]).equals(session)) {
      gap = nextWith(mark, gap + 1);
    }
    for (int cell = (gap + 1) & mask; marks[cell] != 0; cell = (cell + 1) & mask) {
      if (((cell - marks[cell]) & mask) >= ((cell - gap) & mask)) {
        cells[gap] = cells[cell];
        marks[gap] = marks[cell];
        gap = cell;
      }
    }
    cells[gap] = null;
    marks[gap] = 0;
    if (16 * (--size + LEAST_CELLS) < cells.length) {
      resize(cells.length / 2);
    }
  }

  /** Returns the first cell from that one on that has the mark, or is free. */
  private int nextWith(int mark, int from) {
    int mask = marks.length - 1;
    int cell = from & mask;
    while (marks[cell] != mark && marks[cell] != 0) {
      cell = (cell + 1) & mask;
    }
    return cell;
  }

  private void place(int mark, @Nullable Session session) {
    int cell = nextWith(0, mark);
    cells[cell] = session;
    marks[cell] = mark;
  }

  private void resize(int length) {
    @Nullable Session[] oldCells = cells;
    int[] oldMarks = marks;
    cells = new Session[length];
    marks = new int[length];
    for (int cell = 0; cell < oldMarks.length; cell++) {
      if (oldMarks[cell] != 0) {
        place(oldMarks[cell], oldCells[cell]);
      }
    }
  }

  /** Returns a hash that is never 0. */
  private int markOf(long number) {
    return Key.hashOf(seed, number) | Integer.MIN_VALUE;
  }
}
