package io.viewq.server.directory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AwaitedMapTest {
  private final AwaitedMap one = new AwaitedMap();
  private final AwaitedMap other = new AwaitedMap();

  @Test
  void twoNodesCannotKeepTheWordAliveBetweenThem() {
    one.hear(9, AwaitedMap.ROUNDS);
    passOn(one, other);
    assertThat(other.isNewerThan(8)).isTrue();
    assertThat(other.isNewerThan(9)).isFalse();

    for (int round = 0; round < AwaitedMap.ROUNDS; round++) {
      passOn(other, one);
      passOn(one, other);
    }

    assertThat(one.isNewerThan(8)).isFalse();
    assertThat(other.isNewerThan(8)).isFalse();
  }

  @Test
  void wordOfAnOlderMapDoesNotReviveThatOfALostOne() {
    one.hear(9, 1);
    passOn(one, other);

    one.hear(7, AwaitedMap.ROUNDS);

    assertThat(one.isNewerThan(6)).isTrue();
    assertThat(one.isNewerThan(7)).isFalse();
  }

  private static void passOn(AwaitedMap from, AwaitedMap to) {
    DirectoryFrame.Awaits word = from.endRound();
    to.hear(word.version(), word.rounds());
  }
}
