package io.viewq.rows;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NamesTest {
  @Test
  void sharedNamesAreRightHoweverManyCompeteForTheirCells() {
    SharedNames names = new SharedNames();
    for (int i = 0; i < 5_000; i++) {
      String text = "zoné-" + i % 700;
      Name name = names.of(text);

      assertThat(name.text()).isEqualTo(text);
      assertThat(name).isEqualTo(Name.of(text)).hasSameHashCodeAs(Name.of(text));
      assertThat(names.of(text)).isSameAs(name);
    }
  }

  @Test
  void aKeyGivesBackNamesOfAnyLengthAndAlphabet() {
    for (String letter : new String[] {"a", "\u007f", "ÿ", "\uffff", "😀"}) {
      for (int first = 0; first < 20; first++) {
        for (int second = 0; second < 20; second++) {
          Key.Reader fields =
              Key.of(0xFF, Name.of(letter.repeat(first)), Name.of(letter.repeat(second))).fields();

          assertThat(fields.name().text()).isEqualTo(letter.repeat(first));
          assertThat(fields.text()).isEqualTo(letter.repeat(second));
        }
      }
    }
  }
}
