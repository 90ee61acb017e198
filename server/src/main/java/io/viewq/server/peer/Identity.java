package io.viewq.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.group.NodeId;
import io.viewq.server.config.NodeConfig;
import java.util.UUID;

/**
 * Who this node is to its peers, and whom it accepts as one.
 *
 * @param process drawn at random at each start
 */
public record Identity(NodeConfig config, long process) {
  public NodeId self() {
    return config.self();
  }

  Hello hello(NodeId to, Purpose purpose) {
    return new Hello(config.cluster().id(), settings(), self(), to, process, purpose);
  }

  /** Throws unless the hello is from another node of this cluster, and meant for this one. */
  void check(Hello hello) {
    if (hello.cluster() != config.cluster().id()) {
      throw new BadFrameException(
          "it belongs to cluster %016x, and this node to %s"
              .formatted(hello.cluster(), config.cluster().name()));
    }
    if (hello.settings() != settings()) {
      throw new BadFrameException(
          "the settings of %s differ from this node's, which are: %s"
              .formatted(hello.from(), config.cluster().replicatedSettings()));
    }
    if (!hello.to().equals(self())) {
      throw new BadFrameException("it takes %s for %s".formatted(self(), hello.to()));
    }
    if (hello.from().equals(self()) || !config.cluster().contains(hello.from())) {
      throw new BadFrameException("it calls itself " + hello.from());
    }
  }

  private long settings() {
    byte[] text = config.cluster().replicatedSettings().getBytes(UTF_8);
    return UUID.nameUUIDFromBytes(text).getMostSignificantBits();
  }
}
