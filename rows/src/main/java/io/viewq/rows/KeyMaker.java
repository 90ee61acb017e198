package io.viewq.rows;

/**
 * Makes the keys of one kind of row in one cache. An operation asks for the same key several times,
 * and gets the same object, which by then remembers its row.
 */
public final class KeyMaker {
  private final int tag;

  private String lastZone = "";
  private String lastName = "";
  private Key last;

  public KeyMaker(int tag) {
    this.tag = tag;
    this.last = Key.of(tag, lastZone, lastName);
  }

  // Comparing the texts would read the last operation's from memory.
  @SuppressWarnings("ReferenceEquality")
  public Key of(String zone, String name) {
    if (name != lastName || zone != lastZone) {
      lastZone = zone;
      lastName = name;
      last = Key.of(tag, zone, name);
    }
    return last;
  }
}
