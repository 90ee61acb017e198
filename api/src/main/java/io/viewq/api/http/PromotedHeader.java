package io.viewq.api.http;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.AsciiString;
import io.viewq.api.backend.Backend;
import io.viewq.api.backend.LatestZoneTable;
import io.viewq.protocol.PromotedSites;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.state.validation.InvalidRequestException;
import io.viewq.state.validation.ValidRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The header {@code Viewq-Promoted: CLUSTER_ID:SITE=VERSION,...}, which a client takes from an
 * answer and repeats in its requests. A node that is cut off has no other way to learn that it
 * would send that client back to a site's old side. For any thread.
 */
final class PromotedHeader {
  private static final String NAME = "Viewq-Promoted";
  private static final AsciiString KEY = AsciiString.cached("viewq-promoted");
  private static final String GUARD = "+promoted";
  private static final Pattern ENTRY = Pattern.compile("([0-9]{1,9})=([0-9]{1,18})");

  /** The newest are named. Proxies have about 4 KiB for all of an answer's headers. */
  private static final int MOST_SITES = 100;

  private record Written(long mapVersion, String text) {}

  private record Read(String text, PromotedSites sites) {}

  private final Backend backend;
  private final String clusterPrefix;
  private final LatestZoneTable zones = new LatestZoneTable();
  private volatile Written written = new Written(-1, "");

  /** Nearly all clients that send it send the same. */
  private volatile Read read = new Read("", PromotedSites.NONE);

  PromotedHeader(Backend backend) {
    this.backend = backend;
    this.clusterPrefix = backend.clusterMap().getClusterId() + ":";
  }

  /**
   * Returns the id in a {@code Viewq-Cluster}. A client adds the guard to that so that nodes of
   * 0.5.0, which would ignore its promotions, take it for another cluster's and refuse it.
   */
  static String withoutGuard(String cluster) {
    return cluster.endsWith(GUARD)
        ? cluster.substring(0, cluster.length() - GUARD.length())
        : cluster;
  }

  Response addTo(Response response, long mapVersion) {
    Written last = written;
    if (last.mapVersion() != mapVersion) {
      ClusterMap map = backend.clusterMap();
      last = new Written(map.getVersion(), textOf(map));
      written = last;
    }
    return last.text().isEmpty() ? response : response.with(NAME, last.text());
  }

  /** Refuses a request for a site of whose promotion the client has heard, and this node not. */
  void check(HttpRequest head, ValidRequest request) throws InvalidRequestException {
    String text = head.headers().get(KEY, "");
    // A restored cluster has another id, and counts its versions anew.
    if (!text.startsWith(clusterPrefix)) {
      return;
    }
    PromotedSites sites = sitesIn(text);
    if (sites.isAnyAfter(backend.mapVersion())) {
      ClusterMap map = backend.clusterMap();
      if (sites.isAfter(map.getVersion(), request.request(), map, zones.of(map))) {
        throw new InvalidRequestException(
            ErrorCode.NO_QUORUM,
            "The site has been promoted, and this node has not heard of it. Ask another node.");
      }
    }
  }

  private String textOf(ClusterMap map) {
    return map.getPromotionsCount() == 0
        ? ""
        : map.getPromotionsMap().entrySet().stream()
            .sorted(Map.Entry.<Integer, Long>comparingByValue().reversed())
            .limit(MOST_SITES)
            .map(site -> site.getKey() + "=" + site.getValue())
            .collect(Collectors.joining(",", clusterPrefix, ""));
  }

  private PromotedSites sitesIn(String text) throws InvalidRequestException {
    Read last = read;
    if (!last.text().equals(text)) {
      Map<Integer, Long> versions = new HashMap<>();
      for (String entry : text.substring(clusterPrefix.length()).split(",", -1)) {
        Matcher parts = ENTRY.matcher(entry);
        if (!parts.matches()) {
          throw InvalidRequestException.invalid(
              "The header Viewq-Promoted is not valid. Send it just as an answer had it.");
        }
        versions.put(Integer.valueOf(parts.group(1)), Long.valueOf(parts.group(2)));
      }
      last = new Read(text, new PromotedSites(versions));
      read = last;
    }
    return last.sites();
  }
}
