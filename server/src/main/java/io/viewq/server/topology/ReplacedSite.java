package io.viewq.server.topology;

import io.viewq.dispatch.levels.Program;
import java.util.List;

/**
 * A site that a recovered directory forgot, and that has since been opened anew under its name. It
 * can never be learned back, so its groups must give up their zones.
 */
public final class ReplacedSite {
  private ReplacedSite() {}

  /**
   * Returns the map that a node of such a site keeps, with the successor as a planned site. No map
   * of the directory has a site both planned and open.
   */
  public static Topology yielding(Topology kept, Topology newest) {
    Topology map = kept;
    for (Site heir : newest.sites()) {
      if (kept.level() > Program.FIRST_LEVEL
          && kept.site(heir.name()).filter(site -> site.added() < heir.added()).isPresent()) {
        map =
            map.with(
                new PlannedSite(
                    heir.name(),
                    heir.added(),
                    /* calledOff= */ false,
                    List.of(),
                    heir.keptZones(),
                    heir.lastNumber(),
                    /* mayHaveServed= */ true));
      }
    }
    return map;
  }
}
