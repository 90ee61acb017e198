package io.viewq.simulator.bugs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.simulator.check.CheckFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Keeps the planted bugs in step with the source. {@code scripts/plant-bugs} runs them. */
final class BugsTest {
  private static final Path ROOT = Path.of("..");

  @TempDir Path scratch;

  static List<Bug> bugs() throws IOException {
    return Bug.readAll(ROOT);
  }

  @ParameterizedTest
  @MethodSource("bugs")
  void stillAppliesAndCompiles(Bug bug) throws IOException {
    assertThat(Overlay.compile(bug, ROOT, scratch))
        .isDirectoryRecursivelyContaining("glob:**.class");
  }

  @Test
  void anEditMustMatchExactlyOnePlace() {
    assertThatThrownBy(() -> epochWith("no such code", "").plant(ROOT))
        .hasMessageContaining("no longer applies: found 0");
    assertThatThrownBy(() -> epochWith("return", "").plant(ROOT))
        .hasMessageContaining("no longer applies");
  }

  @Test
  void aCompileErrorIsNoCatch() {
    assertThatThrownBy(() -> Overlay.compile(epochWith("record Epoch", "oops"), ROOT, scratch))
        .hasMessageContaining("does not compile");
    assertThatThrownBy(() -> Catch.of("seed 1", new NoSuchMethodError()))
        .hasMessageContaining("could not be run");
  }

  @Test
  void catchesAreToldApart() {
    assertThat(Catch.of("", new CheckFailure("a rule", "")).by()).isEqualTo(Catch.By.CHECKER);
    assertThat(Catch.of("", CheckFailure.timeout("all is well", "")).by())
        .isEqualTo(Catch.By.TIMEOUT);
    assertThat(Catch.of("", new AssertionError()).by()).isEqualTo(Catch.By.ASSERTION);
    assertThat(Catch.of("", new IllegalStateException()).by()).isEqualTo(Catch.By.INVARIANT);
  }

  private static Bug epochWith(String before, String after) {
    return Bug.parse(
        "sample",
        "A sample.\nPromise: 1\n\n@ group/Epoch.java\n- %s\n+ %s\n".formatted(before, after));
  }
}
