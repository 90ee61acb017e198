package io.viewq.lab.bench;

import static io.viewq.admin.CommandException.usage;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.Credentials.Security;
import io.viewq.lab.driver.Part;
import io.viewq.lab.stage.Outcome;
import io.viewq.lab.stage.Setup;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
    Security security,
    Setup setup,
    Part part,
    Outcome outcome) {
  ExitCode exitCode() {
    if (!passed) {
      return ExitCode.FAILED;
    }
    return metTargets ? ExitCode.OK : ExitCode.MISSED;
  }

  static ScenarioReport of(
      String scenario, Security security, Setup setup, Part part, Outcome outcome) {
    return new ScenarioReport(
        scenario,
        outcome.complaints().isEmpty(),
        outcome.metTargets(),
        security != Security.NONE,
        security,
        setup,
        part,
        outcome);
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
    Map<String, List<Outcome>> bySite =
        parts.stream()
            .collect(
                groupingBy(
                    part -> part.setup().workload().site(),
                    TreeMap::new,
                    mapping(ScenarioReport::outcome, toList())));
    return of(
        first.scenario(),
        first.security(),
        wholeSetup(parts),
        Part.WHOLE,
        Outcome.merge(bySite, trialsMillis));
  }

  /** The parts of one fleet each have its whole setup, so only the first of them counts. */
  private static Setup wholeSetup(List<ScenarioReport> reports) {
    List<Part> parts = reports.stream().map(ScenarioReport::part).toList();
    for (Part part : parts) {
      Part next = new Part(part.number() % part.count() + 1, part.count());
      if (Collections.frequency(parts, next) < Collections.frequency(parts, part)) {
        throw usage("the report of part %d/%d is missing".formatted(next.number(), next.count()));
      }
    }
    return reports.stream()
        .filter(report -> report.part().number() == 1)
        .map(ScenarioReport::setup)
        .reduce(Setup::plus)
        .orElseThrow();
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
