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

  private int size;

  /** Returns the session whose zone and name are in those parts of the array. */
  @Nullable Session find(byte[] names, int zoneAt, int zoneLength, int nameAt, int nameLength) {
    long number = SessionNames.numberIn(names, nameAt, nameLength);
    int mask = cells.length - 1;
    Session session;
    for (int cell = hashOf(number) & mask;
        (session = cells[cell]) != null;
        cell = (cell + 1) & mask) {
      if (session.number == number
          && session.hasTexts(names, zoneAt, zoneLength, nameAt, nameLength)) {
        return session;
      }
    }
    return null;
  }

  /** See {@link SessionTable#touch}. */
  long touch(long[] numbers, int count) {
    long sum = 0;
    int mask = cells.length - 1;
    for (int i = 0; i < count; i++) {
      sum += cells[hashOf(numbers[i]) & mask] == null ? 0 : 1;
    }
    for (int i = 0; i < count; i++) {
      Session session = cells[hashOf(numbers[i]) & mask];
      sum += session == null ? 0 : session.touch();
    }
    return sum;
  }

  void add(Session session) {
    if (2 * ++size > cells.length) {
      resize(2 * cells.length);
    }
    place(session);
  }

  /** Takes one that it has, and moves up those that had to pass its cell. */
  void remove(Session session) {
    int mask = cells.length - 1;
    int gap = hashOf(session.number) & mask;
    while (!requireNonNull(cells[gap]).equals(session)) {
      gap = (gap + 1) & mask;
    }
    Session later;
    for (int cell = (gap + 1) & mask; (later = cells[cell]) != null; cell = (cell + 1) & mask) {
      if (((cell - hashOf(later.number)) & mask) >= ((cell - gap) & mask)) {
        cells[gap] = later;
        gap = cell;
      }
    }
    cells[gap] = null;
    if (16 * (--size + LEAST_CELLS) < cells.length) {
      resize(cells.length / 2);
    }
  }

  private void place(Session session) {
    int mask = cells.length - 1;
    int cell = hashOf(session.number) & mask;
    while (cells[cell] != null) {
      cell = (cell + 1) & mask;
    }
    cells[cell] = session;
  }

  private void resize(int length) {
    @Nullable Session[] old = cells;
    cells = new Session[length];
    for (Session session : old) {
      if (session != null) {
        place(session);
      }
    }
  }

  private int hashOf(long number) {
    return Key.hashOf(seed, number);
  }
}
