package io.viewq.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class GroupTableTest {
  @Test
  void itKeepsWhatItHasAsItGrows() {
    GroupTable<String> table = new GroupTable<>();
    table.put(1, "first");
    assertThat(table.get(4_000)).isNull();

    table.put(4_000, "later");

    assertThat(table.get(0)).isNull();
    assertThat(table.get(4_000)).isEqualTo("later");
    assertThat(table.remove(1)).isEqualTo("first");
    assertThat(table.get(1)).isNull();
  }
}
