package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ShrinkingMapTest {
  private static final int FLOOD = 100_000;

  private final ShrinkingMap<Integer, String> map = new ShrinkingMap<>();

  @BeforeEach
  void flood() {
    IntStream.range(0, FLOOD).forEach(key -> map.computeIfAbsent(key, String::valueOf));
    assertThat(map.capacity()).isEqualTo(FLOOD);
  }

  @Test
  void aFewEntriesThatStayKeepTheirOrderButNoLargeTable() {
    IntStream.range(3, FLOOD).forEach(key -> map.computeIfPresent(key, (_, _) -> null));

    assertThat(map.values()).containsExactly("0", "1", "2");
    assertThat(map.capacity()).isLessThan(300);
  }

  @Test
  void itShrinksAfterRemovalsThroughAView() {
    map.keySet().removeIf(key -> key != 7);
    map.shrink();

    assertThat(map.values()).containsExactly("7");
    assertThat(map.capacity()).isOne();
  }
}
