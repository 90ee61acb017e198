package io.viewq.importer;

import java.io.FilterReader;
import java.io.IOException;
import java.io.Reader;

/**
 * Hides control characters from the CSV parser, which would trim them from a cell's ends as if they
 * were spaces. Barcodes begin and end with them. Each travels as an unpaired low surrogate, which
 * no decoded text has.
 */
final class ControlCharacters extends FilterReader {
  private final char delimiter;

  ControlCharacters(Reader text, char delimiter) {
    super(text);
    this.delimiter = delimiter;
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    int count = super.read(buffer, offset, length);
    for (int at = offset; at < offset + count; at++) {
      char next = buffer[at];
      if (next < ' ' && next != delimiter && next != '\t' && next != '\r' && next != '\n') {
        buffer[at] = (char) (Character.MIN_LOW_SURROGATE + next);
      }
    }
    return count;
  }

  /** Returns a cell with its control characters again. */
  static String restore(String cell) {
    if (Spelling.isAscii(cell)) {
      return cell;
    }
    StringBuilder restored = new StringBuilder(cell.length());
    cell.codePoints()
        .map(
            point ->
                Character.getType(point) == Character.SURROGATE
                    ? point - Character.MIN_LOW_SURROGATE
                    : point)
        .forEach(restored::appendCodePoint);
    return restored.toString();
  }
}
