package io.viewq.importer;

import io.viewq.protocol.LockFields;
import io.viewq.protocol.wire.NewTask;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Finds the damage to ids and locks that only a whole column shows. */
final class WholeColumns {
  /** A spreadsheet keeps this many digits of a number, and makes the rest zeros. */
  private static final int KEPT_DIGITS = 15;

  /** Fewer zeros than this may well be chance. */
  private static final int TELLING_ZEROS = 3;

  /** A column of only these says whether to lock, and not what. */
  private static final Pattern FLAG = Pattern.compile("[YNJTF]|[ynjtf]");

  /** The digits of one field that lie beyond those that a spreadsheet keeps. */
  private final class LastDigits {
    private final Field field;
    private long zeros;
    private boolean hasOthers;
    private String first = "";
    private long firstLine;

    LastDigits(Field field) {
      this.field = field;
    }

    void add(String name, long line) {
      if (!hasOthers && name.length() > KEPT_DIGITS && Spelling.isDigits(name)) {
        if (zeros == 0) {
          first = name;
          firstLine = line;
        }
        zeros += name.length() - KEPT_DIGITS;
        hasOthers = name.chars().skip(KEPT_DIGITS).anyMatch(digit -> digit != '0');
      }
    }

    void report(BadRows bad) {
      if (zeros >= TELLING_ZEROS && !hasOthers && !values.trustsNames()) {
        String cause = "it ends in zeros, as do all so long, so a spreadsheet has rounded it";
        bad.add(firstLine, Values.damaged(field, first, cause));
      }
    }
  }

  private final Values values;
  private final LastDigits ids = new LastDigits(Field.ID);
  private final LastDigits locks = new LastDigits(Field.LOCK);
  private long zeroLocks;
  private long firstZeroLockLine;
  private boolean hasLockOne;
  private final Map<String, Long> firstFlagLines = new TreeMap<>();
  private boolean hasLockThatIsNoFlag;

  WholeColumns(Values values) {
    this.values = values;
  }

  void add(NewTask task, long line) {
    ids.add(task.getId(), line);
    LockFields.of(task).forEach(lock -> addLock(lock, line));
  }

  private void addLock(String lock, long line) {
    locks.add(lock, line);
    hasLockOne |= lock.equals("1");
    if (!hasLockThatIsNoFlag) {
      hasLockThatIsNoFlag = !FLAG.matcher(lock).matches();
      firstFlagLines.putIfAbsent(lock, line);
    }
    if (lock.equals("0") && zeroLocks++ == 0) {
      firstZeroLockLine = line;
    }
  }

  void report(BadRows bad) {
    ids.report(bad);
    locks.report(bad);
    // A formula gives 0 for an empty cell. Beside a lock 1, it is more likely where counting
    // begins.
    if (zeroLocks > 1 && !hasLockOne && !values.isLiteral("0")) {
      bad.add(firstZeroLockLine, Values.vagueLock("0"));
    }
    if (!hasLockThatIsNoFlag) {
      firstFlagLines.forEach(
          (flag, line) -> {
            if (!values.isLiteral(flag)) {
              bad.add(line, Values.vagueLock(flag));
            }
          });
    }
  }
}
