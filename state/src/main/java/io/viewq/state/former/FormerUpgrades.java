package io.viewq.state.former;

import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;

/**
 * The notes that release 0.4.0 keeps in the board's ledger while it converts an older store. They
 * are passed on unchanged, so that a node can go back to that release.
 *
 * @param conversion how far it has moved the tasks of 0.1.0 into runs, as stored. It skips that on
 *     a low disk
 */
public record FormerUpgrades(
    byte[] conversion, boolean mayBeDamagedElsewhere, boolean hadDamagedLocks) {
  public static final FormerUpgrades NONE =
      new FormerUpgrades(new RowWriter().flag(false).finish(), false, false);

  private static final int NUMBERS_PER_RANK = 4;

  /** Reads a flag, and if that is set, a ticket and two ranks. */
  public static byte[] readConversion(RowReader in) {
    boolean isUnfinished = in.flag();
    RowWriter out = new RowWriter().flag(isUnfinished);
    if (isUnfinished) {
      out.unsigned(in.unsigned());
      copyRank(in, out);
      copyRank(in, out);
    }
    return out.finish();
  }

  public void writeConversion(RowWriter out) {
    out.raw(conversion, 0, conversion.length);
  }

  private static void copyRank(RowReader in, RowWriter out) {
    for (int i = 0; i < NUMBERS_PER_RANK; i++) {
      out.signed(in.signed());
    }
  }
}
