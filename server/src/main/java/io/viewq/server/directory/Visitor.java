package io.viewq.server.directory;

import static java.util.stream.Collectors.toSet;

import io.viewq.group.NodeId;
import io.viewq.server.loop.IoLoop;
import io.viewq.server.peer.Connection;
import io.viewq.server.peer.Dialer;
import io.viewq.server.peer.Identity;
import io.viewq.server.peer.Purpose;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * Takes the map to children that do not come for it. One that has lost its copy may know only nodes
 * that have since been removed.
 */
final class Visitor implements Dialer.Outcome {
  static final int PERIOD_MILLIS = 5_000;

  private static final int STAY_MILLIS = 2_000;

  private final IoLoop loop;
  private final Dialer dialer;
  private final Function<Connection, Branch> open;

  Visitor(Identity identity, IoLoop loop, Function<Connection, Branch> open) {
    this.loop = loop;
    this.dialer = new Dialer(identity, Purpose.DIRECTORY, loop);
    this.open = open;
  }

  void visitAbsent(List<NodeId> children, Collection<Branch> branches) {
    Set<NodeId> present = branches.stream().map(Branch::peer).collect(toSet());
    children.stream()
        .filter(child -> !present.contains(child))
        .forEach(child -> dialer.dial(child, this));
  }

  @Override
  public void connected(Connection connection) {
    loop.after(STAY_MILLIS, open.apply(connection)::close);
  }

  @Override
  public void failed(boolean refused) {}
}
