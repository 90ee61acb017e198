package io.viewq.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.group.Status;
import io.viewq.group.Status.Role;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.GroupPlacement;
import io.viewq.protocol.wire.NodeAddress;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;

/** Runs commands against scripted nodes that share one group. */
@Timeout(60)
abstract class CommandTest {
  record Outcome(int exitCode, String out, String err) {}

  final List<ScriptedNode> nodes = new ArrayList<>();
  private final InputStream originalInput = System.in;

  void startNodes(int count) throws IOException {
    ClusterMap.Builder map =
        ClusterMap.newBuilder().setClusterId(ScriptedNode.CLUSTER_ID).setVersion(1);
    GroupPlacement.Builder group = GroupPlacement.newBuilder();
    for (int number = 1; number <= count; number++) {
      ScriptedNode node = new ScriptedNode();
      nodes.add(node);
      map.addNodes(
          NodeAddress.newBuilder().setNumber(number).setHost("127.0.0.1").setPort(node.port));
      group.addReplicas(number);
    }
    map.addGroups(group);
    for (int i = 0; i < count; i++) {
      nodes.get(i).map = map.setNode(i + 1).build();
    }
  }

  /** Makes the group serve, with the first node as its sequencer. */
  void serve() {
    for (ScriptedNode node : nodes) {
      Role role = node.equals(nodes.getFirst()) ? Role.SEQUENCER : Role.FOLLOWER;
      node.status = new Status(role, null, true, true, 0, "");
    }
  }

  @AfterEach
  void stopNodes() {
    System.setIn(originalInput);
    nodes.forEach(ScriptedNode::close);
  }

  static void type(String input) {
    System.setIn(new ByteArrayInputStream(input.getBytes(UTF_8)));
  }

  /** Runs a command line, which is split at spaces, against the first node. */
  Outcome viewq(String line) {
    return run((line + " --nodes 127.0.0.1:" + nodes.getFirst().port).split(" ", -1));
  }

  static Outcome run(String... args) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int exitCode = Viewq.run(new PrintWriter(out), new PrintWriter(err), args);
    return new Outcome(exitCode, out.toString(), err.toString());
  }
}
