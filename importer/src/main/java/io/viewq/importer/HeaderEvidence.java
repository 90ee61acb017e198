package io.viewq.importer;

import static java.util.function.Predicate.not;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Judges whether a row that names fields is a header. The names alone do not show it, since a task
 * can have the cell ID, Lock or Tag. The row must also differ from those below it as headings do.
 */
final class HeaderEvidence {
  /** No task has this many cells that each name another field. */
  private static final int CONCLUSIVE_FIELDS = 3;

  /** Fewer codes below ID may be other kinds of paper, such as W2. */
  private static final int CONCLUSIVE_CODES = 3;

  /** ID is also Idaho and Indonesia, and id is Indonesian. */
  private static final List<Predicate<String>> PLACES_AND_LANGUAGES =
      List.of(matching("[A-Z]{2}"), matching("[a-z]{2}([-_][A-Z][A-Za-z]+)?"));

  private static final Predicate<String> NUMBER = matching("-?\\d+([.,]\\d+)*");
  private static final Predicate<String> WORDS =
      matching("\\p{L}[\\p{L}\\p{M} .'’]+|[a-z]{2,3}[-_][A-Z][A-Za-z]+");
  private static final Predicate<String> NUMBER_OR_CODE = matching("(?s)\\S*\\d.*");
  private static final Pattern DIGITS = Pattern.compile("\\d+");

  /** A cell of the row, and the cells below it that have a value. */
  private record Column(String top, List<String> below) {
    boolean namesField() {
      return Field.namedBy(top).isPresent();
    }

    boolean namesIdOrPayload() {
      return Field.namedBy(top).filter(Field::marksHeader).isPresent();
    }

    boolean beginsInLowerCase() {
      return Character.isLowerCase(top.charAt(0));
    }

    boolean isUsualHeading() {
      return UsualHeadings.include(top);
    }

    boolean hasDigit() {
      return Spelling.hasDigit(top);
    }

    /** Not all, since a total or a section's heading may be among them. */
    boolean isAboveMostly(Predicate<String> kind) {
      return 2 * below.stream().filter(kind).count() > below.size();
    }

    boolean isAboveOnly(Predicate<String> kind) {
      return !below.isEmpty() && below.stream().allMatch(kind);
    }

    boolean isPlaceOrLanguage() {
      return PLACES_AND_LANGUAGES.stream().anyMatch(code -> code.test(top) && isAboveOnly(code));
    }

    /** As K-100 does above K-101. A bare number may be the heading of a year or a size. */
    boolean beginsSeries() {
      return hasDigit()
          && !NUMBER.test(top)
          && isAboveMostly(cell -> withoutNumbers(cell).equals(withoutNumbers(top)));
    }

    /** As qty does above 4, and item above Nut. */
    boolean standsOut() {
      return !Values.isPlaceholder(top)
          && (isAboveMostly(NUMBER_OR_CODE)
              || (beginsInLowerCase()
                  && isAboveOnly(cell -> Character.isUpperCase(cell.charAt(0)))));
    }
  }

  private final List<Column> columns;
  private final List<Column> fields;
  private final List<Column> others;

  HeaderEvidence(List<String> row, List<List<String>> rowsBelow) {
    List<List<String>> tasks =
        rowsBelow.stream().filter(below -> !Records.areAlike(below, row)).toList();
    columns =
        IntStream.range(0, row.size())
            .mapToObj(
                column -> new Column(Spelling.visible(row.get(column)), values(tasks, column)))
            .filter(column -> !column.top().isEmpty())
            .toList();
    fields = columns.stream().filter(Column::namesField).toList();
    others = columns.stream().filter(not(Column::namesField)).toList();
  }

  /** Returns false if the row may as well be a task. */
  boolean showsHeader() {
    long named = fields.stream().map(field -> Field.namedBy(field.top())).distinct().count();
    return named >= CONCLUSIVE_FIELDS
        || (!readsAsTask() && (fieldsShowHeader() || othersShowHeader()));
  }

  private boolean readsAsTask() {
    boolean isAmongNumbers =
        !columns.getFirst().namesField() && others.stream().map(Column::top).anyMatch(NUMBER);
    return others.stream().anyMatch(Column::beginsSeries)
        || (fields.size() == 1 && (isAmongNumbers || fields.getFirst().isPlaceOrLanguage()));
  }

  private boolean fieldsShowHeader() {
    return fields.stream().anyMatch(this::headsCodes)
        || (others.isEmpty() && fields.size() > 1 && hasIdOrPayload())
        || ((others.isEmpty() || fields.size() > 1)
            && fields.stream().anyMatch(field -> field.top().equals("id")));
  }

  private boolean headsCodes(Column field) {
    return !field.below().isEmpty()
        && !field.isAboveMostly(WORDS)
        && (fields.size() > 1
            || columns.getFirst().namesField()
            || field.beginsInLowerCase()
            || Set.copyOf(field.below()).size() >= CONCLUSIVE_CODES
            || others.stream().anyMatch(it -> it.standsOut() || it.isUsualHeading()));
  }

  private boolean othersShowHeader() {
    long usual = others.stream().filter(Column::isUsualHeading).count();
    boolean hasDigits = others.stream().anyMatch(Column::hasDigit);
    boolean isInLowerCase = columns.stream().allMatch(Column::beginsInLowerCase);
    // The export of a day without orders has nothing to compare with.
    if (columns.stream().allMatch(column -> column.below().isEmpty())) {
      return usual >= Math.clamp(others.size(), 1, 2)
          || (!hasDigits
              && (isInLowerCase || (columns.getFirst().namesField() && hasIdOrPayload())));
    }
    if (hasDigits || others.stream().anyMatch(it -> it.below().contains(it.top()))) {
      return false;
    }
    // One word above numbers may be a value, such as unknown.
    long standingOut = others.stream().filter(Column::standsOut).count();
    return standingOut > 1
        || (standingOut == 1 && (usual > 0 || isInLowerCase))
        || (usual > 0
            && usual == others.size()
            && others.stream().noneMatch(it -> it.isAboveMostly(UsualHeadings::include)));
  }

  private boolean hasIdOrPayload() {
    return fields.stream().anyMatch(Column::namesIdOrPayload);
  }

  private static List<String> values(List<List<String>> rows, int column) {
    return rows.stream()
        .flatMap(row -> row.stream().skip(column).limit(1))
        .map(Spelling::visible)
        .filter(cell -> !cell.isEmpty() && !Values.isPlaceholder(cell))
        .toList();
  }

  private static String withoutNumbers(String cell) {
    return DIGITS.matcher(cell).replaceAll("0");
  }

  private static Predicate<String> matching(String pattern) {
    return Pattern.compile(pattern).asMatchPredicate();
  }
}
