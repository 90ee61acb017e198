package io.viewq.admin.backup;

import static java.util.stream.Collectors.joining;

import io.viewq.admin.text.Terminal;
import io.viewq.cluster.config.FirstSites;
import java.util.List;

/**
 * What a backup lacks of one site.
 *
 * @param site empty for the shared groups
 * @param groups in ascending order. It is empty if no node could say which the site has
 */
public record Gap(String site, List<Integer> groups) {
  /** Returns the site as options name it. */
  public String word() {
    return site.isEmpty() ? FirstSites.NO_SITE : site;
  }

  /** Names gaps for people, as in "shared group 3 and groups 9-16 of wh07". */
  public static String describe(List<Gap> gaps) {
    return gaps.stream().map(Gap::describe).collect(joining(" and "));
  }

  private String describe() {
    String numbers = (groups.size() == 1 ? "group " : "groups ") + Terminal.ranges(groups);
    if (site.isEmpty()) {
      return "shared " + numbers;
    }
    return groups.isEmpty() ? "the site " + site : numbers + " of " + site;
  }
}
