package io.viewq.state.events;

import io.viewq.rows.Name;
import java.util.Arrays;

/**
 * Numbers the shared names of one {@link Block}, from 1. Each event looks up three, and a map's
 * nodes would each be a miss in the processor's cache. A block has few, so names that collide cost
 * little.
 */
final class NamePlaces {

  private static final int FIRST_CELLS = 16;
  private static final int PLACE_BITS = 12;
  private static final int PLACE = (1 << PLACE_BITS) - 1;

  /** At most half are in use. Each of those has a name's place, and above that part of its hash. */
  private int[] cells = new int[FIRST_CELLS];

  private Name[] names = new Name[FIRST_CELLS / 2];
  private int size;

  /** Returns the name's place, or gives it the next and returns {@link Block#NEW_NAME}. */
  int findOrAdd(Name name) {
    int hash = name.hashCode() & ~PLACE;
    for (int cell = firstCell(hash); cells[cell] != 0; cell = nextCell(cell)) {
      int place = cells[cell] ^ hash;
      if ((place & ~PLACE) == 0 && name.equals(names[place - 1])) {
        return place;
      }
    }
    if (size == names.length) {
      int[] old = cells;
      cells = new int[2 * old.length];
      names = Arrays.copyOf(names, 2 * size);
      Arrays.stream(old).filter(entry -> entry != 0).forEach(this::put);
    }
    names[size++] = name;
    put(hash | size);
    return Block.NEW_NAME;
  }

  void clear() {
    Arrays.fill(cells, 0);
    Arrays.fill(names, 0, size, null);
    size = 0;
  }

  private void put(int entry) {
    int cell = firstCell(entry);
    while (cells[cell] != 0) {
      cell = nextCell(cell);
    }
    cells[cell] = entry;
  }

  private int firstCell(int entry) {
    return entry >>> Integer.numberOfLeadingZeros(cells.length - 1);
  }

  private int nextCell(int cell) {
    return (cell + 1) & (cells.length - 1);
  }
}
