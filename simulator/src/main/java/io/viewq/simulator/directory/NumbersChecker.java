package io.viewq.simulator.directory;

import io.viewq.cluster.topology.GroupSplit;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Topology;
import io.viewq.simulator.check.CheckFailure;
import io.viewq.simulator.cluster.Cluster;
import io.viewq.simulator.cluster.RunningNode;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.Carried;
import io.viewq.simulator.observe.Observer;
import java.util.Optional;

/**
 * No number means two things: where a group's message passes, both ends mean the same group by its
 * number, and the receiver means the sender by the sender's name.
 */
record NumbersChecker(Cluster cluster) implements Observer {
  @Override
  public void observe(Observation observation) {
    if (observation instanceof Carried message) {
      Optional<RunningNode> receiver = cluster.node(message.to()).running();
      cluster
          .node(message.from())
          .running()
          .ifPresent(sender -> check(message, sender, receiver.orElseThrow()));
    }
  }

  private static void check(Carried message, RunningNode sender, RunningNode receiver) {
    Optional<Member> meant = receiver.map().find(sender.config().self());
    if (meant.filter(it -> !it.address().equals(sender.machine().address())).isPresent()) {
      throw new CheckFailure("a node's name means two machines", message + " is not from " + meant);
    }
    Optional<String> sent = originOf(message.group(), sender.map());
    Optional<String> taken = originOf(message.group(), receiver.map());
    if (sent.isPresent() && taken.isPresent() && !sent.equals(taken)) {
      throw new CheckFailure(
          "a group's number means two groups", "%s: %s, %s".formatted(message, sent, taken));
    }
  }

  private static Optional<String> originOf(int group, Topology map) {
    Optional<GroupSplit> split = map.splitOf(group);
    if (split.isPresent()) {
      return split.filter(GroupSplit::isDecided).map(it -> "split " + it.version());
    }
    return Optional.of(map.namedSiteOf(group))
        .filter(_ -> map.hasGroup(group))
        .map(name -> map.site(name).map(it -> name + " " + it.added()).orElse("first"));
  }
}
