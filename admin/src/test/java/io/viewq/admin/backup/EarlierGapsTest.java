package io.viewq.admin.backup;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Manifests as 0.5.0 wrote them, which listed a missing group under the site where it served. Group
 * 0 is shared, 2 and 3 are of hq, and 4 and 5 of wh07, which has split 6 off.
 */
class EarlierGapsTest {
  @TempDir Path directory;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a site's backup in a switch        | wh07 | 4 6     | -:0 hq:2,3,5     | wh07 | UNAVAILABLE
          one that lacks only a child        | wh07 | 4 5     | -:0 hq:2,3,6     | wh07 | UNAVAILABLE
          one at home                        | wh07 | 4 5 6   | -:0 hq:2,3       | wh07 | OK
          which is none of the host          | wh07 | 4 5 6   | -:0 hq:2,3       | hq   | USAGE
          the host is lost with its guest    | ''   | 0       | hq:2,3,4,5,6     | wh07 | UNAVAILABLE
          the host is lost alone             | ''   | 0 4 5 6 | hq:2,3           | wh07 | OK
          the host's backup has its guest    | hq   | 2 3 4 5 6 | -:0            | wh07 | OK
          or has failed to copy part of that | hq   | 2 3 4 5 | -:0 hq:6         | hq   | UNAVAILABLE
          """)
  void aSiteIsWholeOnlyIfAllItsOwnGroupsAreThere(
      String history, String site, String files, String gaps, String asked, ExitCode expected)
      throws IOException {
    Backup backup = backupOf(site, files, gaps);

    ExitCode code = ExitCode.OK;
    try {
      backup.requireWhole(asked, List.of(), ExitCode.UNAVAILABLE);
    } catch (CommandException e) {
      code = e.exitCode();
    }

    assertThat(code).isEqualTo(expected);
  }

  private Backup backupOf(String site, String files, String gaps) throws IOException {
    String points =
        Stream.of(files.split(" ", -1))
            .map(
                group ->
                    "{\"group\": %s, \"index\": 1, \"position\": 1, \"time_millis\": 1, \"digest\": 1, \"era\": 0}"
                        .formatted(group))
            .collect(joining(","));
    String missing =
        Stream.of(gaps.split(" ", -1))
            .map(gap -> gap.replace("-", "").split(":", -1))
            .map(gap -> "{\"site\": \"%s\", \"groups\": [%s]}".formatted(gap[0], gap[1]))
            .collect(joining(","));
    Files.writeString(
        directory.resolve(Manifest.FILE),
        """
        {"version": 4, "cluster_id": "c", "taken_at": "2027-01-01T00:00:00Z", "keep_finished_ms": 1,
         "site": "%s", "groups": [%s], "missing": [%s],
         "sites": [{"site": "hq", "nodes": ["n2"], "groups": [2, 3]},
                   {"site": "wh07", "nodes": ["n3"], "groups": [4, 5]}],
         "splits": [{"parent": 4, "child": 6, "zones": ["wh07-a"], "salt": 0, "site": "wh07"}]}
        """
            .formatted(site, points, missing));
    Files.write(directory.resolve(Sums.FILE), List.of(Sums.lineFor(directory, Manifest.FILE)));
    return Backup.open(directory);
  }
}
