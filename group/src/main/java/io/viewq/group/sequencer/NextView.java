package io.viewq.group.sequencer;

import io.viewq.group.NodeId;
import io.viewq.group.Roster;
import io.viewq.group.View;
import io.viewq.group.View.Cause;
import java.util.List;
import java.util.stream.Stream;

/** A view that a living sequencer might append after its present one. */
record NextView(
    Cause cause, String reason, List<NodeId> members, Roster roster, long outageMillis) {
  /** Returns a change that as yet changes nothing. */
  static NextView of(View current, Cause cause, String reason) {
    return new NextView(cause, reason, current.members(), current.roster(), 0);
  }

  NextView withMember(NodeId node) {
    return withMembers(Stream.concat(members.stream(), Stream.of(node)).distinct().sorted());
  }

  NextView withoutMember(NodeId node) {
    return withMembers(members.stream().filter(member -> !member.equals(node)));
  }

  private NextView withMembers(Stream<NodeId> changed) {
    return new NextView(cause, reason, changed.toList(), roster, outageMillis);
  }

  NextView with(Roster changed) {
    return new NextView(cause, reason, members, changed, outageMillis);
  }

  NextView afterOutage(long millis) {
    return new NextView(cause, reason, members, roster, millis);
  }

  /** Returns the view that follows the current one, at that index of the log. */
  View following(View current, long index) {
    return new View(
        current.id() + 1,
        index,
        current.epoch(),
        current.sequencer(),
        members,
        roster,
        cause,
        reason,
        current.founded() || cause == Cause.FOUNDED,
        outageMillis,
        current.downtimeMillis());
  }
}
