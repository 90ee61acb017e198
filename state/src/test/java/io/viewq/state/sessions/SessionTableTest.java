package io.viewq.state.sessions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Reply;
import io.viewq.rows.Table;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SessionTableTest {
  private static final long WINDOW = 600_000;
  private static final long DAY = Duration.ofHours(24).toMillis();
  private static final long CACHE_BYTES = 1 << 20;
  private static final Reply RESULT = Reply.newBuilder().setPosition(1).build();

  private final StoredTable stored = new StoredTable(WINDOW, CACHE_BYTES);
  private final String session = stored.open("robot");

  @Test
  void aLowerSeqOutlivesTheHigherOneThatOvertookIt() {
    stored.decide(session, 50, RESULT);
    stored.nowMillis += WINDOW / 2;
    stored.decide(session, 3, RESULT);
    assertThat(stored.check(session, 4)).isInstanceOf(OperationVerdict.Undecided.class);

    stored.nowMillis += WINDOW;

    assertThat(stored.check(session, 3)).isInstanceOf(OperationVerdict.Done.class);
    assertThat(stored.check(session, 4)).isEqualTo(OperationVerdict.Barred.OPERATION_EXPIRED);
    assertThat(stored.check(session, 50)).isEqualTo(OperationVerdict.Barred.OPERATION_EXPIRED);
    assertThat(stored.check(session, 51)).isInstanceOf(OperationVerdict.Undecided.class);
  }

  @Test
  void resultsShareRowsAndAreFoundInLogarithmicTime() {
    int results = 1 << 17;
    int calls = stored.store.calls;
    for (long seq = 1; seq <= results; seq++) {
      stored.decide(session, seq, RESULT);
    }
    assertThat(stored.store.calls).as("look-ups of new SEQs").isEqualTo(calls);
    stored.reload(0);
    assertThat(stored.store.contents.size(Table.RESULTS)).isLessThan(results / 100);

    for (long seq = 1; seq <= results; seq += 97) {
      calls = stored.store.calls;
      assertThat(stored.check(session, seq))
          .isEqualTo(new OperationVerdict.Done(seq, RESULT::toByteString));
      assertThat(stored.store.calls - calls).isLessThanOrEqualTo(1 + 2 * 17);
    }
  }

  @Test
  void aResentPipelineReadsEachBlockAboutOnce() {
    int results = 50_000;
    for (long seq = 1; seq <= results; seq++) {
      stored.decide(session, seq, RESULT);
    }
    stored.reload(CACHE_BYTES);
    int calls = stored.store.calls;

    for (long seq = 1; seq <= results; seq++) {
      assertThat(stored.check(session, seq)).isInstanceOf(OperationVerdict.Done.class);
    }

    assertThat(stored.store.calls - calls)
        .isLessThan(2 * stored.store.contents.size(Table.RESULTS));
  }

  @Test
  void allThatExpiresLeavesTheStore() {
    stored.writeBack();
    int rowsOfOneSession = stored.store.contents.size(Table.ROWS);
    for (int i = 0; i < 100; i++) {
      String other = stored.open(OpenSession.newBuilder().setKey("key " + i)).session();
      stored.decide(other, 2, RESULT);
      stored.decide(other, 1, RESULT);
      stored.nowMillis += 1_000;
    }
    stored.writeBack();
    assertThat(stored.store.contents.size(Table.RESULTS)).isPositive();
    assertThat(stored.store.contents.size(Table.FINISHED))
        .isEqualTo(201); // One is for the named worker.

    stored.nowMillis += 3 * WINDOW;
    stored.decide(session, 1, RESULT);
    stored.nowMillis += DAY;
    stored.decide(session, 3, RESULT);
    stored.nowMillis += DAY;
    for (int i = 0; i < 10; i++) {
      stored.writeBack();
    }

    assertThat(stored.store.contents.size(Table.RESULTS)).isZero();
    assertThat(stored.store.contents.size(Table.FINISHED)).isZero();
    assertThat(stored.store.contents.size(Table.ROWS)).isEqualTo(rowsOfOneSession);
    assertThat(stored.check(session, 4)).isInstanceOf(OperationVerdict.Undecided.class);
  }

  @Test
  void aSessionOutlastsARetryWindowOfOverADay() {
    StoredTable patient = new StoredTable(3 * DAY, CACHE_BYTES);
    String name = patient.open("robot");
    patient.decide(name, 1, RESULT);

    patient.nowMillis += 3 * DAY;
    assertThat(patient.check(name, 1)).isInstanceOf(OperationVerdict.Done.class);
    patient.nowMillis += 2_000;
    assertThat(patient.check(name, 1)).isEqualTo(OperationVerdict.Barred.SESSION_EXPIRED);
  }

  @Test
  void asksForASpillBeforeResultsOutgrowTheCache() {
    Reply large = Reply.newBuilder().addRevoked("x".repeat((int) CACHE_BYTES)).build();
    assertThat(stored.table.needsSpill()).isFalse();

    stored.decide(session, 1, large);
    assertThat(stored.table.needsSpill()).isTrue();

    stored.writeBack();
    assertThat(stored.table.needsSpill()).isFalse();
  }

  @Test
  void refusesAStoreWithAnotherRetryWindow() {
    stored.writeBack();

    assertThatIllegalStateException()
        .isThrownBy(() -> new SessionTable(stored.store, "s", 2 * WINDOW, CACHE_BYTES))
        .withMessageContaining("retry window");
  }
}
