package io.viewq.importer;

import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Counts the lines that are not a row's first, so that none goes unseen. */
final class PassedOver {
  enum Kind {
    ABOVE_HEADER("Lines above the header, passed over"),
    HEADER("Lines read as the header"),
    BLANK("Blank lines, passed over"),
    REPEATED_HEADER("Lines that repeat the header, passed over"),
    WITHIN_CELL("Lines that go on with a quoted cell");

    private final String words;

    Kind(String words) {
      this.words = words;
    }
  }

  private record Lines(long first, long count) {}

  private final Map<Kind, Lines> lines = new EnumMap<>(Kind.class);

  void add(Kind kind, long firstLine, long count) {
    if (count > 0) {
      lines.merge(
          kind, new Lines(firstLine, count), (old, _) -> new Lines(old.first, old.count + count));
    }
  }

  List<String> notes() {
    return lines.entrySet().stream()
        .map(
            each ->
                String.format(
                    Locale.ROOT,
                    "%s: %,d, the first on line %d",
                    each.getKey().words,
                    each.getValue().count,
                    each.getValue().first))
        .toList();
  }
}
