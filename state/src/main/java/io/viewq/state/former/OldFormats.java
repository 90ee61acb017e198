package io.viewq.state.former;

import io.viewq.rows.Key;
import io.viewq.rows.RowReader;
import io.viewq.rows.Store;
import io.viewq.rows.Table;
import java.nio.ByteBuffer;
import java.util.Set;

/** Tells what this release can go on from, from what 0.4.0 must first take to level 2. */
public final class OldFormats {
  private static final Key LEVEL_ROW = Key.tagged(0xFA).build();
  private static final Key LEDGER_ROW = Key.tagged(0x01).build();
  private static final int LEDGER_FORMAT = 11;
  private static final int FIELDS_BEFORE_LAST_QUEUE = 7;

  private static final int VERSION_OF_LEVEL_1 = 6;

  /** Revocations, zones and the level mean the same in every version. */
  private static final Set<Integer> TIMELESS_FORMS = Set.of(6, 7, 15);

  private OldFormats() {}

  /**
   * Only a group that has risen to level 2 has a row for its level. But each new group begins
   * without one, and until it has had a queue there is nothing to repair.
   */
  public static boolean isServable(Store store) {
    byte[] ledger = store.get(Table.ROWS, LEDGER_ROW.bytes());
    if (ledger == null || store.get(Table.ROWS, LEVEL_ROW.bytes()) != null) {
      return true;
    }
    RowReader fields = new RowReader(ledger);
    if (fields.unsigned() < LEDGER_FORMAT) {
      return false;
    }
    for (int i = 0; i < FIELDS_BEFORE_LAST_QUEUE; i++) {
      var _ = fields.unsigned();
    }
    return fields.unsigned() == 0;
  }

  /**
   * Whether only release 0.4.0 still knows what a log message did. It leaves the buffer as it is.
   */
  public static boolean isOutdated(ByteBuffer message) {
    return message.hasRemaining()
        && Byte.toUnsignedInt(message.get(message.position())) <= VERSION_OF_LEVEL_1
        && !isSameAtLevel2(message);
  }

  /**
   * Whether it is a message of level 1 whose form and meaning have not changed. Release 0.4.0
   * founds each group at that level, and these are all that it logs there before the group serves.
   */
  public static boolean isSameAtLevel2(ByteBuffer message) {
    return message.remaining() > 1
        && message.get(message.position()) == VERSION_OF_LEVEL_1
        && TIMELESS_FORMS.contains((int) message.get(message.position() + 1));
  }
}
