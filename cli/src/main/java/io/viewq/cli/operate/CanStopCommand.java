package io.viewq.cli.operate;

import static io.viewq.admin.CommandException.usage;

import io.viewq.admin.ExitCode;
import io.viewq.admin.nodes.Checkups;
import io.viewq.admin.nodes.Health;
import io.viewq.admin.nodes.HiddenNodes;
import io.viewq.admin.nodes.Nodes;
import io.viewq.cli.options.ClusterOptions;
import io.viewq.cli.text.Output;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.topology.Links;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code viewq can-stop}. */
@Command(
    name = "can-stop",
    description = "Tells whether every group would go on serving without these nodes.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class CanStopCommand implements Callable<Integer> {
  /** The answer, with the groups that stand in the way as they would be afterwards. */
  private record Verdict(
      boolean safe,
      List<String> nodes,
      List<Health.Group> endangered,
      Health.@Nullable Group endangeredDirectory) {}

  @Mixin private ClusterOptions cluster;

  @Parameters(
      arity = "1..*",
      paramLabel = "NODE",
      description = "A name such as n2, a HOST:PORT, or a HOST for all its nodes.")
  private List<String> names;

  @Option(
      names = "--spare",
      paramLabel = "N",
      description = "Each of their groups must then still survive this many failures (default: 0).")
  private int spare;

  @Mixin private Output output;

  @Override
  public Integer call() throws InterruptedException {
    try (Nodes nodes = Nodes.of(cluster.reachPastRefusals(output))) {
      Health health = nodes.surveyPastRefusals();
      List<String> stopping =
          names.stream().flatMap(name -> find(health, name).stream()).distinct().toList();
      Checkups checkups = nodes.checkUp(standIns(health, stopping));
      Links links = health.links();
      List<Health.Group> endangered =
          endangered(health.groups().stream(), stopping, checkups, links).toList();
      Health.Group directory =
          endangered(Stream.of(health.directory()), stopping, checkups, links)
              .findAny()
              .orElse(null);
      boolean isSafe = endangered.isEmpty() && directory == null;
      if (!isSafe) {
        HiddenNodes.requireNone(nodes, health);
      }
      Verdict verdict = new Verdict(isSafe, stopping, endangered, directory);
      output.print(verdict, out -> print(out, verdict, health));
      return (isSafe ? ExitCode.OK : ExitCode.REFUSED).number();
    }
  }

  /** Returns the nodes on which the groups of the stopping ones would then depend. */
  private static List<String> standIns(Health health, List<String> stopping) {
    return Stream.concat(health.groups().stream(), Stream.of(health.directory()))
        .filter(group -> stopping.stream().anyMatch(group::isOn))
        .flatMap(group -> group.ready().stream())
        .filter(node -> !stopping.contains(node))
        .distinct()
        .toList();
  }

  private Stream<Health.Group> endangered(
      Stream<Health.Group> groups, List<String> stopping, Checkups checkups, Links links) {
    return groups
        .filter(group -> stopping.stream().anyMatch(group::isOn))
        .map(group -> checkups.after(group, stopping, links))
        .filter(group -> !group.serves() || group.canLose() < spare);
  }

  private static List<String> find(Health health, String name) {
    List<String> found =
        health.nodes().stream()
            .filter(node -> name.equals(node.node()) || isAt(name, Address.parse(node.address())))
            .map(Health.Node::node)
            .toList();
    if (found.isEmpty()) {
      throw usage(
          "'%s' is not a node or a host of this cluster; 'viewq status' lists them"
              .formatted(name));
    }
    return found;
  }

  /** One host has many spellings, and an IPv6 address may come with or without its brackets. */
  static boolean isAt(String name, Address node) {
    String port = ":" + node.port();
    boolean hasPort =
        name.endsWith(port) && (name.startsWith("[") || name.indexOf(':') == name.lastIndexOf(':'));
    String host = hasPort ? name.substring(0, name.length() - port.length()) : name;
    return new Address(host.replaceFirst("^\\[(.*)]$", "$1"), node.port())
        .machine()
        .equals(node.machine());
  }

  private static void print(PrintWriter out, Verdict verdict, Health health) {
    String nodes = String.join(", ", verdict.nodes());
    if (verdict.safe()) {
      out.printf("Yes: every group on %s serves, and would go on serving.%n", nodes);
    } else {
      out.printf("No: without %s, these groups would be left like this.%n%n", nodes);
      HealthText.likeGroups(out, health, verdict.endangered(), verdict.endangeredDirectory());
    }
  }
}
