package io.viewq.dispatch.zones;

/** What a node's map says of one group's zones. It is for that group's dispatcher. */
public interface ZoneSource {
  /** Returns the share with which the group was founded, which no later map changes. */
  ZoneSet first();

  /** Returns the share that the map asks for: the same object until there is a newer map. */
  ZoneSet wanted();

  /** Has the node ask the directory, and returns a ticket for {@link #isAnswered}. */
  long ask();

  /** Whether {@link #wanted} now has all that the directory had when the ticket was drawn. */
  boolean isAnswered(long ticket);

  /** Tries once to tell the directory what the group has done with that site's zones. */
  void report(String site, Cession cession);

  /** Hears what this replica owns at a position, when it starts and whenever that changes. */
  void owned(long position, ZoneSet share);
}
