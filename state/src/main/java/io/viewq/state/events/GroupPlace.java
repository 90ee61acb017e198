package io.viewq.state.events;

/**
 * What the cursor of a feed by prefix knows of one group.
 *
 * @param isBegun whether the reader has read the group, or has passed the split that made it. If
 *     not, the events of its parent come first
 * @param isFinished whether the reader's zones have left the group, and it has had all their events
 *     there. The expiry of further events is then no loss
 * @param isConfirmed false from a restore, or a new site's taking zones, until the group has
 *     accepted the place again. Till then it is asked even if it no longer has the reader's zones
 */
public record GroupPlace(Place place, boolean isBegun, boolean isFinished, boolean isConfirmed) {
  public static GroupPlace unbegunAt(Place place) {
    return new GroupPlace(place, false, false, true);
  }

  /** Whether the reader began at the present without the group, which its zones had left. */
  public boolean isPassedOver() {
    return place.equals(Place.OF_LOST_GROUP);
  }

  /** Whether only a restore can make the reader need the group again. */
  public boolean isDoneWith() {
    return isFinished || isPassedOver();
  }

  public GroupPlace withPlace(Place place) {
    return new GroupPlace(place, isBegun, isFinished, isConfirmed);
  }

  public GroupPlace withBegun(boolean isBegun) {
    return new GroupPlace(place, isBegun, isFinished, isConfirmed);
  }

  public GroupPlace withFinished(boolean isFinished) {
    return new GroupPlace(place, isBegun, isFinished, isConfirmed);
  }

  public GroupPlace withConfirmed(boolean isConfirmed) {
    return new GroupPlace(place, isBegun, isFinished, isConfirmed);
  }
}
