package io.viewq.protocol;

import java.util.Collection;
import java.util.Collections;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The zones that a split takes from a group: some by name, or about half by a hash. */
public final class ZoneChoice {
  private final SortedSet<String> names;
  private final int salt;

  /** Without names, it has the half that the salt picks. */
  public ZoneChoice(Collection<String> names, int salt) {
    this.names = Collections.unmodifiableSortedSet(new TreeSet<>(names));
    this.salt = salt;
  }

  public SortedSet<String> names() {
    return names;
  }

  public int salt() {
    return salt;
  }

  public boolean has(String zone) {
    return names.isEmpty() ? Zones.isInHalf(zone, salt) : names.contains(zone);
  }

  boolean mayHavePrefix(ZonePrefix prefix) {
    SortedSet<String> from = names.tailSet(prefix.text());
    return names.isEmpty()
        || names.contains(prefix.stem())
        || (!from.isEmpty() && prefix.covers(from.first()));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ZoneChoice
        && names.equals(((ZoneChoice) other).names)
        && salt == ((ZoneChoice) other).salt;
  }

  @Override
  public int hashCode() {
    return Objects.hash(names, salt);
  }

  @Override
  public String toString() {
    return names.isEmpty() ? "half " + salt : names.toString();
  }
}
