package io.viewq.admin.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.api.backend.Awaited;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeReportTest {
  @ParameterizedTest
  @CsvSource({
    "directory, anything, DIRECTORY",
    "mended_program, anything, MENDED_PROGRAM",
    "other, the directory to say which way is up, OTHER",
    ", the directory to say which zones the group still owns, DIRECTORY",
    ", 'a restart or a mended program, since it stopped at position 7', MENDED_PROGRAM",
    ", a flush, OTHER"
  })
  void onlyANodeOfTheLastReleaseIsJudgedByItsWords(String awaits, String words, Awaited expected) {
    var replica = new NodeReport.Replica(0, "joining", null, false, words, awaits, null, false);

    assertThat(replica.awaited()).isEqualTo(expected);
  }
}
