package io.viewq.cli.bench;

import static io.viewq.cli.CommandException.usage;

import io.viewq.cli.ExitCode;
import io.viewq.fleet.stage.Outcome;
import io.viewq.fleet.stage.Setup;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * The outcome of a scenario; {@code --json} prints it as it stands.
 *
 * @param passed whether every answer was right, and the scenario ran to its end
 */
record ScenarioReport(
    String scenario,
    boolean passed,
    boolean metTargets,
    boolean tls,
    Setup setup,
    Outcome outcome) {
  ExitCode exitCode() {
    if (!passed) {
      return ExitCode.FAILED;
    }
    return metTargets ? ExitCode.OK : ExitCode.MISSED;
  }

  static ScenarioReport of(String scenario, boolean tls, Setup setup, Outcome outcome) {
    return new ScenarioReport(
        scenario, outcome.complaints().isEmpty(), outcome.metTargets(), tls, setup, outcome);
  }

  /**
   * Merges the files of benches that shared a cluster. Unless it is given, the first says when
   * trials began.
   */
  static ScenarioReport merge(List<Path> files, List<Instant> trials) {
    List<ScenarioReport> parts = files.stream().map(ScenarioReport::read).toList();
    ScenarioReport first = parts.getFirst();
    List<Long> trialsMillis =
        trials.isEmpty()
            ? first.outcome().trialsMillis()
            : trials.stream().map(Instant::toEpochMilli).sorted().toList();
    return of(
        first.scenario(),
        first.tls(),
        parts.stream().map(ScenarioReport::setup).reduce(Setup::plus).orElseThrow(),
        Outcome.merge(parts.stream().map(ScenarioReport::outcome).toList(), trialsMillis));
  }

  private static ScenarioReport read(Path file) {
    try {
      return JsonMapper.builder()
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .build()
          .readValue(file, ScenarioReport.class);
    } catch (JacksonException e) {
      throw usage("cannot read a scenario's report in " + file + ": " + e.getOriginalMessage());
    }
  }
}
