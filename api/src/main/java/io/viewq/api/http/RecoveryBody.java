package io.viewq.api.http;

import static io.viewq.state.validation.InvalidRequestException.invalid;

import io.viewq.api.backend.LogEnds;
import io.viewq.api.backend.RecoveryOrder;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.topology.TopologyJson;
import io.viewq.group.NodeId;
import io.viewq.group.log.Mark;
import io.viewq.state.validation.InvalidRequestException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** The body of {@code POST /v1/node/recover}. */
final class RecoveryBody {
  private static final class Named {
    int group;
    Mark leastEnd = Mark.ORIGIN;
    Optional<NodeId> holder = Optional.empty();
  }

  private static final Shape<Named> NAMED =
      Shape.<Named>empty()
          .required("group", (to, json) -> to.group = json.int32())
          .optional("log_end", (to, json) -> to.leastEnd = logEnd(json.string()))
          .optional("set_aside_at", (to, json) -> to.holder = Optional.of(node(json.string())));

  private static final Shape<RecoveryBody> BODY =
      Shape.<RecoveryBody>empty()
          .optional("groups", RecoveryBody::readGroups)
          .optional("start_empty", (to, json) -> to.mayStartEmpty = json.bool());

  private Optional<Map<Integer, Mark>> leastEnds = Optional.empty();
  private boolean mayStartEmpty;
  private final Map<Integer, NodeId> holders = new HashMap<>();

  private RecoveryBody() {}

  static RecoveryOrder read(byte[] body) throws InvalidRequestException {
    RecoveryBody read = JsonBody.read(body, BODY, new RecoveryBody());
    return new RecoveryOrder(read.leastEnds, read.mayStartEmpty, read.holders);
  }

  private void readGroups(JsonBody json) throws InvalidRequestException {
    Map<Integer, Mark> ends = new HashMap<>();
    json.array(
        ClusterConfig.MAX_GROUPS + 1,
        () -> {
          Named named = json.object(NAMED, new Named());
          if (ends.put(named.group, named.leastEnd) != null) {
            throw invalid("`groups` names group " + named.group + " twice. Name it once.");
          }
          named.holder.ifPresent(node -> holders.put(named.group, node));
        });
    leastEnds = Optional.of(ends);
  }

  private static NodeId node(String name) throws InvalidRequestException {
    try {
      return TopologyJson.node(name);
    } catch (ConfigException _) {
      throw invalid("`set_aside_at` is not a node's name. Give one such as n3.");
    }
  }

  private static Mark logEnd(String text) throws InvalidRequestException {
    try {
      return LogEnds.parse(text);
    } catch (IllegalArgumentException _) {
      throw invalid("`log_end` is not the end of a log. Copy one from GET /v1/node.");
    }
  }
}
