package io.viewq.state.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.rows.Name;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResultWriterTest {
  private final ResultWriter result = new ResultWriter();

  @ParameterizedTest
  @CsvSource({"0, 0", "1, 0", "1, 1", "5, 3", "127, 127", "128, 0", "128, 128", "1000, 999"})
  void aClaimIsReadAsItWasGranted(int tasks, int undated) {
    List<ClaimedTask> granted = new ArrayList<>();
    result.begin(300).beginClaimed();
    for (int i = 0; i < tasks; i++) {
      Task task = task("t" + i);
      task.enqueuedAtMillis = i < undated ? 0 : 1L << 40;
      result.add(task, TestBoard.json("{}"), i, 1_000);
      granted.add(Grants.describe(task, TestBoard.json("{}"), i, 1_000).build());
    }
    result.endGrants();

    assertThat(result.isEmptyClaim()).isEqualTo(tasks == 0);
    Reply reply = StoredResult.decode(result.bytes().finish());
    assertThat(reply.getPosition()).isEqualTo(300);
    assertThat(reply.getClaims().getTasksList()).isEqualTo(granted);
  }

  @Test
  void tasksWithoutTimesOrTagsKeepThePlainForm() {
    result.begin(9).beginClaimed();
    result.add(task("a"), TestBoard.json("1"), 7, 5);
    result.add(task("b"), TestBoard.json("2"), 8, 5);
    result.endGrants();

    assertThat(HexFormat.of().formatHex(result.bytes().finish()))
        .isEqualTo("090202" + "0261027102310000070500" + "0262027102320000080500");
  }

  @Test
  void aRefusalReplacesWhatWasBegun() {
    result.begin(9).beginEnqueued(2);
    result.created(Keys.task("z", "a"));
    result.other(Refusal.staleToken().reply().build());

    assertThat(StoredResult.decode(result.bytes().finish()))
        .isEqualTo(RefusalTexts.explained(Refusal.staleToken().reply().setPosition(9).build()));
  }

  private static Task task(String id) {
    return new Task(Keys.task("z", id), Name.of("q"));
  }
}
