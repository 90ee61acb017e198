package io.viewq.node.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.cluster.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FoundingRecordTest {
  private final List<Runnable> writes = new ArrayList<>();
  @TempDir Path home;

  private FoundingRecord open(String cluster) {
    return new FoundingRecord(home, cluster, /* mayHaveServed= */ false, writes::add);
  }

  @Test
  void aGroupIsInTheFileWhenItsFutureIsComplete() {
    CompletableFuture<Void> recorded = open("a").add(3);
    assertThat(recorded).isNotDone();

    writes.forEach(Runnable::run);

    assertThat(recorded).isCompleted();
    assertThat(open("a").forbidsFounding(3)).isTrue();
    assertThat(open("a").forbidsFounding(2)).isFalse();
  }

  @Test
  void theRecordOfAnEarlierClusterForbidsNothing() {
    var _ = open("a").add(3);
    writes.forEach(Runnable::run);

    assertThat(open("b").forbidsFounding(3)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"١", "۱", "১", "१"})
  void aFileThatWasWrittenWithTheDigitsOfALocaleOpens(String one) throws IOException {
    Path file = home.resolve(FoundingRecord.NAME);
    Files.writeString(file, "version = " + one + "\ncluster_id = \"a\"\ngroups = [3]\n");

    Locale usual = Locale.getDefault();
    Locale.setDefault(Locale.of("ar", "SA"));
    try {
      assertThat(open("a").forbidsFounding(3)).isTrue();
    } finally {
      Locale.setDefault(usual);
    }
    assertThat(file).content().startsWith("version = 1\n");
  }

  @Test
  void aRecordThatBeganLateForbidsEveryFounding() {
    var _ = open("a").add(3);
    writes.forEach(Runnable::run);

    FoundingRecord late = new FoundingRecord(home, "a", /* mayHaveServed= */ true, writes::add);
    assertThat(late.forbidsFounding(2)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "version = 1", "version = 2", "groups = [1,"})
  void aFileThatCannotBeUnderstoodIsRefusedUntouched(String text) throws IOException {
    Path file = Files.writeString(home.resolve(FoundingRecord.NAME), text);

    assertThatThrownBy(() -> open("a"))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(FoundingRecord.NAME);
    assertThat(file).hasContent(text);
  }
}
