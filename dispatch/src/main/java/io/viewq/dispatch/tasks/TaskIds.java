package io.viewq.dispatch.tasks;

/** Makes up ids for tasks that come without one. A ticket in each keeps them apart. */
final class TaskIds {
  private static final String MADE_UP = "vq-";

  /** A client may name a task with a control character in its id, but not create one. */
  private static final String REPLY = "reply\u0001";

  private TaskIds() {}

  static String forReply(Ledger ledger) {
    return REPLY + Long.toString(ledger.nextTicket(), Character.MAX_RADIX);
  }

  /**
   * Returns an id that is not taken. That needs no look-up unless a client has imitated such ids.
   * The zone's hash is there so that a task that is copied to another zone finds its id free.
   */
  static String madeUp(Tables tables, String zone, long nowMillis) {
    String zoneHash = Integer.toUnsignedString(zone.hashCode(), Character.MAX_RADIX);
    while (true) {
      long ticket = tables.ledger().nextTicket();
      String id = MADE_UP + zoneHash + '-' + Long.toString(ticket, Character.MAX_RADIX);
      if (!tables.ledger().idImitated || !tables.isTaken(Keys.task(zone, id), nowMillis)) {
        return id;
      }
    }
  }

  /** Must hear of each id that a client gives to a new task. */
  static void noteSupplied(Ledger ledger, String id) {
    ledger.idImitated |= id.startsWith(MADE_UP);
  }
}
