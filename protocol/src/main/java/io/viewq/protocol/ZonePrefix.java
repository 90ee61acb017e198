package io.viewq.protocol;

import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Resume;
import io.viewq.protocol.wire.Search;
import java.util.List;

/**
 * The zones whose names begin with some text. A site's zones also include one that is just its
 * name, and may leave out those of the sites within it.
 */
public final class ZonePrefix {
  private final String text;
  private final String stem;
  private final List<String> innerSites;

  private ZonePrefix(String text, boolean withSiteZone) {
    this(text, withSiteZone, List.of());
  }

  private ZonePrefix(String text, boolean withSiteZone, List<String> innerSites) {
    this.text = text;
    this.innerSites = innerSites;
    this.stem = withSiteZone && text.endsWith("-") ? text.substring(0, text.length() - 1) : text;
  }

  public static ZonePrefix of(String text) {
    return new ZonePrefix(text, /* withSiteZone= */ false);
  }

  public static ZonePrefix of(String text, boolean withSiteZone) {
    return new ZonePrefix(text, withSiteZone);
  }

  public static ZonePrefix ofSite(String site) {
    return new ZonePrefix(site + "-", /* withSiteZone= */ true);
  }

  public static ZonePrefix of(Search search) {
    return new ZonePrefix(
        search.getZonePrefix(), search.getWithSiteZone(), search.getInnerSitesList());
  }

  public static ZonePrefix of(ReadEvents read) {
    return new ZonePrefix(read.getZonePrefix(), read.getWithSiteZone(), read.getInnerSitesList());
  }

  public static ZonePrefix of(Resume resume) {
    return new ZonePrefix(
        resume.getZonePrefix(), resume.getWithSiteZone(), resume.getInnerSitesList());
  }

  /** Returns it without the zones of those sites, in place of any that it left out before. */
  public ZonePrefix without(List<String> sites) {
    return new ZonePrefix(text, hasSiteZone(), sites);
  }

  public String text() {
    return text;
  }

  /** Returns the least name that it covers. All the others begin with that. */
  public String stem() {
    return stem;
  }

  public boolean covers(String zone) {
    return (zone.startsWith(text) || zone.equals(stem)) && !isOfInnerSite(zone);
  }

  private boolean isOfInnerSite(String zone) {
    return !innerSites.isEmpty() && innerSites.stream().anyMatch(it -> Zones.isWithin(zone, it));
  }

  /** Whether it covers every zone that the other does. It must itself leave out no site. */
  public boolean includes(ZonePrefix other) {
    return covers(other.stem) && other.text.startsWith(text);
  }

  /** Whether both cover some zone. */
  public boolean overlaps(ZonePrefix other) {
    return covers(other.stem) || other.covers(stem);
  }

  /** Whether it covers any zone whose name belongs to that site. */
  public boolean overlapsSite(String site) {
    return overlaps(ofSite(site));
  }

  public boolean hasSiteZone() {
    return !stem.equals(text);
  }

  public Resume.Builder setIn(Resume.Builder resume) {
    return resume
        .setZonePrefix(text)
        .setWithSiteZone(hasSiteZone())
        .clearInnerSites()
        .addAllInnerSites(innerSites);
  }

  public Search.Builder setIn(Search.Builder search) {
    return search
        .setZonePrefix(text)
        .setWithSiteZone(hasSiteZone())
        .clearInnerSites()
        .addAllInnerSites(innerSites);
  }

  public ReadEvents.Builder setIn(ReadEvents.Builder read) {
    return read.setZonePrefix(text)
        .setWithSiteZone(hasSiteZone())
        .clearInnerSites()
        .addAllInnerSites(innerSites);
  }

  @Override
  public String toString() {
    return stem.equals(text) ? text : stem + "/" + text;
  }
}
