package io.viewq.admin.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.cluster.backup.BackupPoint;
import io.viewq.cluster.config.PastGroups;
import io.viewq.cluster.config.PastSplit;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Group 0 is split into 2, and later into 4. In between, 2 is split into 3. */
class ContentsTest {
  private static final List<PastSplit> SPLITS = List.of(split(0, 2), split(2, 3), split(0, 4));

  @ParameterizedTest
  @CsvSource({"0, 2, 0", "1, 1, 0 2", "1, 2, 0 2 3", "2, 1, 0 2 4", "2, 2, 0 2 3 4"})
  void aChildIsCopiedOnlyIfItsParentWasFrozenAfterTheSplit(int ofRoot, int ofChild, String expected)
      throws Exception {
    List<Integer> splitsWhenFrozen = List.of(ofRoot, 0, ofChild, 2, 2);

    Contents contents =
        Contents.copyMade(
            List.of(0), group -> frozen(group, splitsWhenFrozen.get(group)), new Splits());

    assertThat(contents.groups())
        .map(it -> String.valueOf(it.group()))
        .containsExactly(expected.split(" ", -1));
    assertThat(contents.splits()).hasSize(contents.groups().size() - 1);
  }

  @Test
  void aSplitThatIsStuckWhileALaterOneHasEndedPreventsNoBackup() throws Exception {
    Contents contents = copyWithoutGroup3(SPLITS);

    assertThat(contents.groups()).map(BackupPoint::group).containsExactly(0, 2, 4);
    assertThat(contents.splits()).isEqualTo(SPLITS);
  }

  @Test
  void aBackupWithAGapThatNoSplitFillsIsNeverKept() {
    assertThatThrownBy(() -> copyWithoutGroup3(List.of(split(0, 2), split(0, 4))))
        .hasMessageContaining("no backup was written");
  }

  @Test
  void theChildrenOfAnAbsentGroupAreCopiedAllTheSame() throws Exception {
    Contents contents =
        Contents.copyMade(
            List.of(0), group -> group < 3 ? Optional.empty() : frozen(group, 2), new Splits());

    assertThat(contents.groups()).map(BackupPoint::group).containsExactly(3, 4);
    assertThat(contents.absent()).containsExactly(0, 2);
    assertThat(contents.splits()).isEqualTo(SPLITS);
    assertThat(contents.missingNumbers()).isEmpty();
  }

  private static Contents copyWithoutGroup3(List<PastSplit> begun) throws Exception {
    return Contents.copy(
        List.of(0),
        group -> frozen(group, group == 2 ? 1 : 2),
        new Splits(),
        () -> new PastGroups(List.of(), begun, List.of(), List.of()));
  }

  private static Optional<BackupPoint> frozen(int group, int splits) {
    return Optional.of(new BackupPoint(group, 1, 1, 1, 1, 0, splits, 0));
  }

  private static final class Splits implements Contents.Children {
    @Override
    public List<PastSplit> first(int count, int parent) {
      return finished(parent).subList(0, count);
    }

    @Override
    public List<PastSplit> finished(int parent) {
      return SPLITS.stream().filter(it -> it.parent() == parent).toList();
    }
  }

  private static PastSplit split(int parent, int child) {
    return new PastSplit(parent, child, List.of(), child, "");
  }
}
