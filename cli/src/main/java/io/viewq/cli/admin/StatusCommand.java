package io.viewq.cli.admin;

import io.viewq.cli.ClusterOptions;
import io.viewq.cli.ExitCode;
import io.viewq.cli.text.Json;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code viewq status}. */
@Command(
    name = "status",
    description = "Shows the nodes and groups, and how many more failures they can take.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class StatusCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Mixin private ClusterOptions cluster;

  @Option(names = "--groups", description = "List every group, with its sequencer.")
  private boolean eachGroup;

  @Option(names = "--json", description = "Print everything as JSON.")
  private boolean json;

  @Override
  public Integer call() {
    try (Nodes nodes = Nodes.of(cluster)) {
      Health health = nodes.survey();
      print(spec.commandLine().getOut(), health);
      return (health.waiting().isEmpty() ? ExitCode.OK : ExitCode.UNAVAILABLE).number();
    }
  }

  private void print(PrintWriter out, Health health) {
    if (json) {
      out.println(Json.MAPPER.writeValueAsString(health));
      return;
    }
    HealthText.summary(out, health);
    out.println();
    HealthText.nodes(out, health);
    out.println();
    if (eachGroup) {
      HealthText.eachGroup(out, health.groups());
    } else {
      HealthText.likeGroups(out, health.groups());
    }
  }
}
