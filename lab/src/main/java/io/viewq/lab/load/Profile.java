package io.viewq.lab.load;

import java.util.Locale;

/** The kinds of load: what the tasks are like, and what devices do besides working them off. */
public enum Profile {
  /** One priority, numbered ids and a few locks. Devices only enqueue, claim and finish. */
  SIMPLE(1, 0, 0, 0, 0, 0),
  /** A site at its peak. Its locks are pallets. */
  WAREHOUSE(5, 0.5, 0.5, 0.1, 0.02, 0),
  /** The same with tags, renewals and one reader of all events. */
  FLOOR(5, 0.5, 0.5, 0.1, 0.02, 0.25),
  /** A warehouse whose tasks also lock their pallet's aisle, which has room for a few. */
  AISLES(5, 0.5, 0.5, 0.1, 0.02, 0);

  final int priorities;

  /** Of the ids. */
  final double uuidShare;

  /** Of the claims of working devices. */
  final double longPollShare;

  /** Of the operations: cancels, updates and look-ups. */
  final double byIdShare;

  /** Of a holder's operations. */
  final double renewalShare;

  private final double parkedShare;

  Profile(
      int priorities,
      double uuidShare,
      double longPollShare,
      double parkedShare,
      double byIdShare,
      double renewalShare) {
    this.priorities = priorities;
    this.uuidShare = uuidShare;
    this.longPollShare = longPollShare;
    this.parkedShare = parkedShare;
    this.byIdShare = byIdShare;
    this.renewalShare = renewalShare;
  }

  public boolean isWarehouse() {
    return this != SIMPLE;
  }

  /** Returns how many of a zone's devices work through the backlog. The others are parked. */
  public int workers(ZoneShare share) {
    return share.devices() - (int) Math.round(share.devices() * parkedShare);
  }

  /** Returns the name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
