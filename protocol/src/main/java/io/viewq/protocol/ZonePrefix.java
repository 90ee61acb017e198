package io.viewq.protocol;

import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Resume;
import io.viewq.protocol.wire.Search;

/**
 * The zones whose names begin with some text. A site's zones also include one that is just its
 * name.
 */
public final class ZonePrefix {
  private final String text;
  private final String stem;

  private ZonePrefix(String text, boolean withSiteZone) {
    this.text = text;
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
    return new ZonePrefix(search.getZonePrefix(), search.getWithSiteZone());
  }

  public static ZonePrefix of(ReadEvents read) {
    return new ZonePrefix(read.getZonePrefix(), read.getWithSiteZone());
  }

  public String text() {
    return text;
  }

  /** Returns the least name that it covers. All the others begin with that. */
  public String stem() {
    return stem;
  }

  public boolean covers(String zone) {
    return zone.startsWith(text) || zone.equals(stem);
  }

  /** Whether it covers every zone that the other does. */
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
    return resume.setZonePrefix(text).setWithSiteZone(hasSiteZone());
  }

  public Search.Builder setIn(Search.Builder search) {
    return search.setZonePrefix(text).setWithSiteZone(hasSiteZone());
  }

  public ReadEvents.Builder setIn(ReadEvents.Builder read) {
    return read.setZonePrefix(text).setWithSiteZone(hasSiteZone());
  }

  @Override
  public String toString() {
    return stem.equals(text) ? text : stem + "/" + text;
  }
}
