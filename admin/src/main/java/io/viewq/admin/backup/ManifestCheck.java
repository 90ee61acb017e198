package io.viewq.admin.backup;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.viewq.admin.text.Json;
import io.viewq.cluster.backup.BackupPoint;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.ConfigException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** Refuses a {@link Manifest} that makes no sense. Its checksum does not stop an edited one. */
final class ManifestCheck {
  /** Refuses a null or a missing field, unless the field's own annotation allows it. */
  static final JsonMapper WITHOUT_NULLS =
      Json.MAPPER
          .rebuild()
          .changeDefaultNullHandling(_ -> JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
          .build();

  /** Far beyond any group's number, even after recoveries of the directory have skipped some. */
  private static final int MAX_NUMBER = 1 << 20;

  private ManifestCheck() {}

  /**
   * Returns the manifest.
   *
   * @throws ConfigException with the name of the field that is wrong
   */
  static Manifest passed(Manifest manifest) {
    require("groups", !manifest.groups().isEmpty());
    require("groups", areNumbers(manifest.groups().stream().map(BackupPoint::group)));
    require(
        "missing", areNumbers(manifest.missing().stream().map(Gap::groups).flatMap(List::stream)));
    require("splits", areNumbers(manifest.splits().stream().map(it -> it.child())));
    require("splits", manifest.splits().stream().allMatch(it -> it.parent() < it.child()));
    require(
        "nodes_without_site",
        manifest.nodesWithoutSite() >= 0 && manifest.nodesWithoutSite() <= ClusterConfig.MAX_NODES);
    require("keep_finished_ms", manifest.keepFinishedMs() >= 0);
    require("keep_events_ms", manifest.keepEventsMs() >= 0);
    require("retry_window_ms", manifest.retryWindowMs() >= 0);
    var _ = manifest.pastGroups(); // It checks the sites' names.
    return manifest;
  }

  /** Says what is wrong, without the names of classes that the parser's own messages have. */
  static String describe(RuntimeException problem) {
    if (problem instanceof JacksonException unreadable) {
      return unreadable.getPath().reversed().stream()
          .map(JacksonException.Reference::getPropertyName)
          .filter(Objects::nonNull)
          .findFirst()
          .map(ManifestCheck::wrong)
          .orElse("it is malformed");
    }
    return String.valueOf(problem.getMessage());
  }

  private static boolean areNumbers(Stream<Integer> groups) {
    return groups.allMatch(group -> group >= 0 && group <= MAX_NUMBER);
  }

  private static void require(String field, boolean isRight) {
    if (!isRight) {
      throw new ConfigException(wrong(field));
    }
  }

  private static String wrong(String field) {
    return "`%s` is missing or wrong".formatted(field);
  }
}
