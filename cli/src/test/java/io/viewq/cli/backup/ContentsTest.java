package io.viewq.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.cli.CommandException;
import io.viewq.server.backup.Frozen;
import io.viewq.server.config.PastSplit;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Group 0 is split into 2, and later into 4. In between, 2 is split into 3. */
class ContentsTest {
  private static final List<PastSplit> SPLITS = List.of(split(0, 2), split(2, 3), split(0, 4));

  @ParameterizedTest
  @CsvSource({"0, 2, 0", "1, 1, 0 2", "1, 2, 0 2 3", "2, 1, 0 2 4", "2, 2, 0 2 3 4"})
  void aChildIsCopiedOnlyIfItsParentWasFrozenAfterTheSplit(int ofRoot, int ofChild, String expected)
      throws Exception {
    List<Integer> splitsWhenFrozen = List.of(ofRoot, 0, ofChild, 2, 2);

    Contents contents =
        Contents.copyOnce(
            List.of(0),
            group -> new Frozen(group, 1, 1, 1, 1, 0, splitsWhenFrozen.get(group)),
            ContentsTest::firstSplits);

    assertThat(contents.groups())
        .map(it -> String.valueOf(it.group()))
        .containsExactly(expected.split(" ", -1));
    assertThat(contents.splits()).hasSize(contents.groups().size() - 1);
  }

  @Test
  void aBackupWithAGapInItsNumbersIsTakenAgainAndNeverKept() throws Exception {
    AtomicInteger splitsOfChild = new AtomicInteger();

    assertThat(copyWith(splitsOfChild::incrementAndGet).groups())
        .map(Frozen::group)
        .containsExactly(0, 2, 3, 4);
    assertThatThrownBy(() -> copyWith(() -> 1))
        .hasMessageContaining("an earlier split has not ended");
  }

  @ExpectedToFail(
      value = "a restored cluster's first map cannot have a gap in its groups' numbers",
      withExceptions = CommandException.class)
  @Test
  void aSplitThatIsStuckWhileALaterOneHasEndedPreventsNoBackup() throws Exception {
    assertThat(copyWith(() -> 1).groups()).map(Frozen::group).contains(0, 2, 4);
  }

  private static Contents copyWith(IntSupplier splitsOfChild) throws Exception {
    return Contents.copy(
        List.of(0),
        group -> new Frozen(group, 1, 1, 1, 1, 0, group == 2 ? splitsOfChild.getAsInt() : 2),
        ContentsTest::firstSplits);
  }

  private static List<PastSplit> firstSplits(int count, int parent) {
    return SPLITS.stream().filter(it -> it.parent() == parent).toList().subList(0, count);
  }

  private static PastSplit split(int parent, int child) {
    return new PastSplit(parent, child, List.of(), child, "");
  }
}
