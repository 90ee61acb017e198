package io.viewq.cli.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class TableTest {
  @Test
  void namesThatDifferInTheirSpacesDoNotLookAlike() {
    StringWriter text = new StringWriter();

    new Table().row("a b").row("a\u00a0b").row(" a b ").print(new PrintWriter(text));

    assertThat(text.toString().lines()).containsExactly("a b", "a\\u00a0b", "\\u0020a b\\u0020");
  }
}
