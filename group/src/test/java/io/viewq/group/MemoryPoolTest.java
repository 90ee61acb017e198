package io.viewq.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.MemoryPool.Account;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class MemoryPoolTest {
  private final MemoryPool pool = new MemoryPool(60);
  private final List<String> turns = new ArrayList<>();
  private final Account a = pool.open(() -> turns.add("a"));
  private final Account b = pool.open(() -> turns.add("b"));
  private final Account c = pool.open(() -> turns.add("c"));

  @BeforeEach
  void fill() {
    assertThat(a.askFor(100)).isTrue();
    a.take(100);
  }

  @Test
  void anAccountMayAlwaysHaveItsAssuredPart() {
    assertThat(b.askFor(10)).isTrue();
    b.take(10);

    assertThat(b.askFor(1)).isFalse();
    assertThat(b.isOverdrawn()).isFalse();
    assertThat(a.isOverdrawn()).isTrue();
  }

  @Test
  void turnsComeInTheOrderOfAskingAndNobodyCanTakeAnothersTurn() {
    assertThat(c.askFor(100)).isFalse();
    assertThat(b.askFor(100)).isFalse();

    a.giveBack(100);

    assertThat(turns).containsExactly("c");
    assertThat(a.askFor(100)).isFalse();
    assertThat(c.askFor(100)).isTrue();
    c.take(100);
    c.giveBack(100);
    assertThat(turns).containsExactly("c", "b");
  }

  @Test
  void aTurnThatIsNotUsedGoesToTheNext() {
    b.askFor(100);
    c.askFor(100);
    a.giveBack(100);

    b.endTurn();

    assertThat(turns).containsExactly("b", "c");
  }

  @Test
  void aClosedAccountHoldsNothingAndGetsNoTurn() {
    b.askFor(100);
    c.askFor(100);

    b.close();
    a.close();
    a.giveBack(100);
    c.close();

    assertThat(turns).containsExactly("c");
    assertThat(pool.usedBytes()).isZero();
  }
}
