package io.viewq.state.events;

import java.util.Arrays;

/**
 * Numbers the shared names of one {@link Block}, from 1. Each event looks up three, and a map's
 * nodes would each be a miss in the processor's cache. A block has few, so names that collide cost
 * little.
 */
final class NamePlaces {
  static final int NEW = 0;

  private static final int FIRST_CELLS = 16;
  private static final int PLACE_BITS = 12;
  private static final int PLACE = (1 << PLACE_BITS) - 1;
  private static final int GOLDEN_RATIO = 0x9E3779B9;

  /** At most half are in use. Each of those has a name's place, and above that part of its hash. */
  private int[] cells = new int[FIRST_CELLS];

  private String[] names = new String[FIRST_CELLS / 2];
  private int size;

  /** Returns the name's place, or gives it the next and returns {@link #NEW}. */
  int findOrAdd(String name) {
    int hash = (name.hashCode() * GOLDEN_RATIO) & ~PLACE;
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
    return NEW;
  }

  void clear() {
    Arrays.fill(cells, 0);
    names = new String[names.length];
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
