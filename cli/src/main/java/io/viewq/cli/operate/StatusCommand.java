package io.viewq.cli.operate;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.viewq.admin.ExitCode;
import io.viewq.admin.nodes.ForgottenNodes;
import io.viewq.admin.nodes.Health;
import io.viewq.admin.nodes.HiddenNodes;
import io.viewq.admin.nodes.Nodes;
import io.viewq.admin.nodes.StandbyPage;
import io.viewq.api.backend.LeftOutEvents;
import io.viewq.cli.options.ClusterOptions;
import io.viewq.cli.text.Output;
import io.viewq.cluster.config.Address;
import java.io.PrintWriter;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code viewq status}. */
@Command(
    name = "status",
    description = "Shows the nodes and groups, and how many more failures they can take.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class StatusCommand implements Callable<Integer> {

  /** What {@code --json} prints. */
  private record Result(@JsonUnwrapped Health health, @JsonUnwrapped StandbyPage page) {}

  @Mixin private ClusterOptions cluster;

  @Option(names = "--groups", description = "List every group, with its sequencer.")
  private boolean eachGroup;

  @Mixin private Output output;

  @Override
  public Integer call() throws InterruptedException {
    try (Nodes nodes = Nodes.of(cluster.reachPastRefusals(output))) {
      Health surveyed = nodes.surveyPastRefusals();
      Optional<HiddenNodes> hidden = HiddenNodes.find(nodes, surveyed);
      hidden.ifPresent(it -> output.warn(it.describe() + ". That report is shown."));
      Health health =
          hidden.map(it -> it.overview().asHealth()).orElseGet(() -> completed(surveyed, nodes));
      Result result = new Result(health, StandbyPage.askFor(nodes, output::warn));
      output.print(result, out -> print(out, result));
      nodes.taskFilesAt(surveyed.running()).forEach(this::warnOfTasks);
      ForgottenNodes.find(nodes, addressesThatAnswer(surveyed)).describe().forEach(output::warn);
      return (health.waiting().isEmpty() ? ExitCode.OK : ExitCode.UNAVAILABLE).number();
    }
  }

  private static List<Address> addressesThatAnswer(Health health) {
    return health.nodes().stream()
        .filter(Health.Node::answered)
        .map(node -> Address.parse(node.address()))
        .distinct()
        .toList();
  }

  private void warnOfTasks(String file, List<String> holders) {
    String doubt =
        LeftOutEvents.groupOf(file).isPresent()
            ? "a recovery has left out operations that may have been confirmed: see %s on %s, and \"What was left out\" in docs/operating/recovery.md"
            : "confirmed tasks are in no queue, but in %s on %s. See \"Tasks of a second owner\" in docs/operating/recovery.md";
    output.warn(doubt.formatted(file, String.join(", ", holders)));
  }

  private static Health completed(Health surveyed, Nodes nodes) {
    Health usable =
        nodes.refuseForLackOfAMap(surveyed)
            ? surveyed.withAllRefusing(HealthText.NO_MAP)
            : surveyed;
    return usable.withLowDisks(nodes.withLowDisks(usable.running())).withoutCutOff();
  }

  private void print(PrintWriter out, Result result) {
    Health health = result.health();
    HealthText.summary(out, health);
    result.page().unfenced().forEach(site -> out.println(StandbyText.ofUnfenced(site)));
    out.println();
    HealthText.nodes(out, health);
    out.println();
    if (eachGroup) {
      HealthText.eachGroup(out, health);
    } else {
      HealthText.likeGroups(out, health, health.groups(), health.directory());
    }
    if (!result.page().standbys().isEmpty()) {
      out.println();
      StandbyText.print(out, result.page().standbys());
    }
  }
}
