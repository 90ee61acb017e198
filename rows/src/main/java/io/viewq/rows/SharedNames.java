package io.viewq.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;

/**
 * Gives out one object for each of the names that were asked for lately, such as a group's zones.
 * Comparing two of them then reads neither. It keeps a fixed number, whatever it is asked.
 */
public final class SharedNames {
  private static final int CELLS = 128;

  /** A name is in one of a pair of cells, the later arrival in the first. */
  private final @Nullable Name[] cells = new Name[CELLS];

  public Name of(String text) {
    byte[] utf8 = text.getBytes(UTF_8);
    return of(utf8, 0, utf8.length);
  }

  public Name of(byte[] utf8, int from, int length) {
    int pair = Name.hashOf(utf8, from, length) & (CELLS - 2);
    for (int cell = pair; cell <= pair + 1; cell++) {
      Name name = cells[cell];
      if (name != null && name.is(utf8, from, length)) {
        return name;
      }
    }
    Name name = Name.of(utf8, from, length);
    cells[pair + 1] = cells[pair];
    cells[pair] = name;
    return name;
  }
}
