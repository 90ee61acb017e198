package io.viewq.node.host;

import io.viewq.api.backend.Backend.ReplicaState;
import io.viewq.group.Group;
import io.viewq.group.GroupConfig;
import io.viewq.node.directory.Register;
import java.util.List;

/** This node's replica of the directory group. Its application is small, and shares its thread. */
final class HostedDirectory implements Register.Seat {
  private final Register register;
  private final ReplicaHost replica;

  HostedDirectory(HostContext node, OrderingThread thread, GroupConfig config) {
    register = node.directory().seat(this);
    replica = new ReplicaHost(node.cluster().directory(), config, node, thread, register);
  }

  ReplicaHost replica() {
    return replica;
  }

  ReplicaState state() {
    return replica.state(List.of());
  }

  void save() {
    register.save();
  }

  @Override
  public Group group() {
    return replica.touch();
  }

  @Override
  public void execute(Runnable task) {
    replica.execute(_ -> task.run());
  }
}
