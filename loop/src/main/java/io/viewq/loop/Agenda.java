package io.viewq.loop;

import java.util.ArrayDeque;

/** Work that one thread does at the end of a pass, once, however often it was asked for. */
public final class Agenda {
  private final ArrayDeque<Item> due = new ArrayDeque<>();

  /** One piece of work, such as draining a replica or flushing a socket. */
  public final class Item {
    private final Runnable work;
    private boolean isDue;

    private Item(Runnable work) {
      this.work = work;
    }

    public void markDue() {
      if (!isDue) {
        isDue = true;
        due.add(this);
      }
    }
  }

  public Item item(Runnable work) {
    return new Item(work);
  }

  /** Does all that is due, including what falls due meanwhile. */
  public void run() {
    for (Item item = due.poll(); item != null; item = due.poll()) {
      item.isDue = false;
      item.work.run();
    }
  }
}
