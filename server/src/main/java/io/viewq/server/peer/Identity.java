package io.viewq.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.Channel;
import io.viewq.group.NodeId;
import io.viewq.server.config.NodeConfig;
import io.viewq.server.security.Tls;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Who this node is to its peers, and whom it accepts as one.
 *
 * @param process drawn at random at each start
 * @param tls null if the cluster is not secure
 */
public record Identity(NodeConfig config, long process, @Nullable Tls tls) {
  public NodeId self() {
    return config.self();
  }

  Hello hello(NodeId to, Purpose purpose) {
    return new Hello(config.cluster().id(), settings(), self(), to, process, purpose);
  }

  void secureDialled(Channel channel) {
    if (tls != null) {
      channel.pipeline().addFirst(tls.dialPeer(channel.alloc()));
    }
  }

  void secureAccepted(Channel channel) {
    if (tls != null) {
      channel.pipeline().addFirst(tls.acceptPeer(channel.alloc()));
    }
  }

  /** Throws unless the hello is acceptable, and the channel's certificate is its sender's. */
  void check(Channel channel, Hello hello) {
    check(hello);
    String objection = tls == null ? null : tls.objectionTo(channel, hello.from());
    if (objection != null) {
      throw new BadFrameException(objection);
    }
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
