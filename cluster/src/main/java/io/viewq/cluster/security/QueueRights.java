package io.viewq.cluster.security;

import static io.viewq.cluster.security.TokenGrant.forbidden;

import io.viewq.cluster.config.ConfigException;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.QueueSet;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Write;
import io.viewq.state.Ownership;
import io.viewq.state.validation.Fields;
import io.viewq.state.validation.InvalidRequestException;
import io.viewq.state.validation.ValidRequest;
import java.util.List;

/**
 * The queues from which a token may claim.
 *
 * @param patterns each a name, or a prefix and a {@code *}. In both, {@code {worker}} stands for
 *     the token's name. With none, it may claim from all queues.
 */
public record QueueRights(List<String> patterns) {
  static final QueueRights ALL = new QueueRights(List.of());

  private static final String OWN_NAME = "{worker}";
  private static final String ANY_END = "*";

  public QueueRights {
    patterns = List.copyOf(patterns);
    if (patterns.size() > Limits.QUEUES_PER_TOKEN) {
      throw new ConfigException(
          "a token names at most %d queues; cover more with a PREFIX*"
              .formatted(Limits.QUEUES_PER_TOKEN));
    }
    patterns.forEach(QueueRights::check);
  }

  public boolean isLimited() {
    return !patterns.isEmpty();
  }

  /**
   * Returns the write as the token with that name may submit it. Only the zone's group knows the
   * queue of a task, so a write that names a task takes the rights there.
   */
  ValidRequest confine(ValidRequest write, String name) throws InvalidRequestException {
    QueueSet own = queuesOf(name);
    for (String queue : write.claimQueues()) {
      if (!Ownership.covers(own, queue)) {
        throw forbidden(
            "This token may not claim from the queue '%s'. Name only its own queues: %s."
                .formatted(queue, String.join(", ", patterns).replace(OWN_NAME, name)));
      }
    }
    if (write.command() != Write.CommandCase.CLAIM_TASK && !movesInto(own, write)) {
      return write;
    }
    Request request = write.request();
    return ValidRequest.ofNode(
        request.toBuilder().setWrite(request.getWrite().toBuilder().setOnlyFrom(own)).build());
  }

  /** A token could otherwise claim any task, by moving it into one of its queues first. */
  private static boolean movesInto(QueueSet own, ValidRequest write) {
    if (write.command() != Write.CommandCase.UPDATE) {
      return false;
    }
    Update update = write.request().getWrite().getUpdate();
    return update.hasQueue() && Ownership.covers(own, update.getQueue());
  }

  /** The name goes in last, so that a {@code *} in it is an ordinary character. */
  private QueueSet queuesOf(String name) {
    QueueSet.Builder queues = QueueSet.newBuilder();
    for (String pattern : patterns) {
      String stem = stemOf(pattern).replace(OWN_NAME, name);
      if (pattern.endsWith(ANY_END)) {
        queues.addPrefixes(stem);
      } else {
        queues.addNames(stem);
      }
    }
    return queues.build();
  }

  private static String stemOf(String pattern) {
    return pattern.endsWith(ANY_END) ? pattern.substring(0, pattern.length() - 1) : pattern;
  }

  private static void check(String pattern) {
    try {
      Fields.name("queues", pattern);
    } catch (InvalidRequestException e) {
      throw new ConfigException(String.valueOf(e.getMessage()), e);
    }
    if (stemOf(pattern).replace(OWN_NAME, "").matches(".*[*{}].*")) {
      throw new ConfigException(
          "'%s' is no pattern for queues; write * only at the end, and braces only as %s"
              .formatted(pattern, OWN_NAME));
    }
  }
}
