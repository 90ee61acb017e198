package io.viewq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.ExitCode;
import io.viewq.admin.text.Json;
import io.viewq.cli.CommandTest.Outcome;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Arguments as scripts come to write them. The directory holds no cluster, so none is called. */
class OddArgumentsTest {
  @TempDir private Path empty;

  @ParameterizedTest
  @ValueSource(
      strings = {"cluster add ,", "cluster add 127.0.0.1:1 --racks=,,", "status --nodes ,"})
  void aListOfNothingIsRefused(String line) {
    Outcome outcome = CommandTest.run((line + " --cluster=" + empty).split(" ", -1));

    assertThat(outcome.exitCode()).isEqualTo(ExitCode.USAGE.number());
    assertThat(outcome.err()).contains("it lists nothing");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--json", "--json=true", "--json=TRUE"})
  void aFailurePrintsAnObjectHoweverJsonIsAskedFor(String option) {
    Outcome outcome = CommandTest.run("status", option, "--cluster=" + empty);

    assertThat(outcome.exitCode()).isNotZero();
    assertThat(Json.MAPPER.readTree(outcome.out()).isObject()).isTrue();
  }
}
