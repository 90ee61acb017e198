package io.viewq.admin.tokens;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.tokens.IssuedTokens.Entry;
import io.viewq.cluster.security.Role;
import io.viewq.cluster.security.TokenGrant;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IssuedTokensTest {
  private static final Entry FIRST = new Entry("0123456789abcdef", "robot-12", 0);

  /** Its name is as like an id as can be. */
  private static final Entry SECOND = new Entry("fedcba9876543210", "00124b0001020304", 0);

  private static final String RECORD = "# version 1\n" + lineOf(FIRST);

  @TempDir private Path site;

  @Test
  void aNewTokenGetsItsOwnLineWhereverTheRecordWasCut() throws IOException {
    for (int length = 0; length <= RECORD.length(); length++) {
      save(RECORD.substring(0, length));
      TokenGrant grant = TokenGrant.of(Role.DEVICE, "robot-13");

      IssuedTokens.add(site, List.of(grant), 7);

      assertThat(Files.readAllLines(file()).getLast()).startsWith(grant.id());
      assertThat(IssuedTokens.in(site))
          .endsWith(new Entry(grant.id(), "robot-13", grant.scopeUnder(7)));
    }
  }

  @Test
  void anEntryThatAnEarlierReleaseGluedToACutLineIsFound() throws IOException {
    for (int length = 0; length < RECORD.length(); length++) {
      save(RECORD.substring(0, length) + lineOf(SECOND));

      assertThat(IssuedTokens.in(site)).as("cut at %s", length).contains(SECOND);
    }
    assertThat(IssuedTokens.in(site)).containsExactly(FIRST, SECOND);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r", "\n\n", " \n \t\n"})
  void anEditorsLineEndsAndByteOrderMarkChangeNothing(String end) throws IOException {
    save(
        "\uFEFF"
            + (lineOf(FIRST) + "# robot-12 is in bay 7\n" + lineOf(SECOND)).replace("\n", end));

    assertThat(IssuedTokens.in(site)).containsExactly(FIRST, SECOND);
    assertThat(IssuedTokens.spoiltLineOf(FIRST.name(), site)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "fedcba9876543210    robot-12    device",
        "\"fedcba9876543210\"\t\"robot-12\"\t\"device\"",
        "1.23457E+15\trobot-12\tdevice"
      })
  void aLineThatIsNoEntryConcernsOnlyTheNameInIt(String line) throws IOException {
    save(RECORD + line + "\n");

    assertThat(IssuedTokens.spoiltLineOf("robot-12", site)).hasValue(3);
    assertThat(IssuedTokens.spoiltLineOf("robot-13", site)).isEmpty();
  }

  private static String lineOf(Entry entry) {
    return "%s\t%s\tread-only\t2026-03-01T10:00:00.5Z\n".formatted(entry.id(), entry.name());
  }

  private void save(String text) throws IOException {
    Files.writeString(file(), text);
  }

  private Path file() {
    return site.resolve(IssuedTokens.FILE);
  }
}
