package io.viewq.lab.audit;

import io.viewq.lab.audit.Findings.Evidence;
import io.viewq.lab.audit.model.Rule;
import io.viewq.lab.history.Entry.Replica;
import io.viewq.lab.history.Entry.View;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Checks that the replicas of one group went through the same views and delivered the same. */
final class ReplicaAudit {
  private final int group;
  private final int replicas;
  private final Findings findings;
  private final NavigableMap<Long, View> views = new TreeMap<>();
  private final Map<Long, String> digestByPosition = new HashMap<>();

  ReplicaAudit(int group, int replicas, Findings findings) {
    this.group = group;
    this.replicas = replicas;
    this.findings = findings;
  }

  void check(List<Replica> reports, long settledNanos) {
    Map<Integer, Long> finalPositions = new TreeMap<>();
    for (Replica report : reports) {
      checkDigest(report.node(), report.delivered(), report.digest());
      report.views().forEach(view -> checkListed(report.node(), view));
      if (report.atNanos() > settledNanos) {
        finalPositions.put(report.node(), report.delivered());
      }
    }
    views.values().forEach(this::checkSuccession);
    if (settledNanos != Long.MAX_VALUE
        && (finalPositions.size() != replicas || Set.copyOf(finalPositions.values()).size() != 1)) {
      violation(Rule.DIGESTS, "the replicas did not end at one position: " + finalPositions);
    }
  }

  private void checkDigest(int node, long position, String digest) {
    String other = digestByPosition.putIfAbsent(position, digest);
    if (other != null) {
      findings.saw(Evidence.DIGESTS_COMPARED);
      if (!other.equals(digest)) {
        violation(
            Rule.DIGESTS, "n%d has %s at %d, not %s".formatted(node, digest, position, other));
      }
    }
  }

  private void checkListed(int node, View view) {
    View other = views.putIfAbsent(view.id(), view);
    if (other != null && !other.equals(view)) {
      violation(Rule.VIEWS, "n%d lists %s, not %s".formatted(node, view, other));
    }
    checkDigest(node, view.position(), view.digest());
  }

  private void checkSuccession(View view) {
    findings.saw(Evidence.VIEWS);
    if (2 * view.members().size() <= replicas || !view.members().contains(view.sequencer())) {
      violation(Rule.VIEWS, view + " lacks a majority or its sequencer");
    }
    View previous = views.get(view.id() - 1);
    if (previous != null) {
      long kept = previous.members().stream().filter(view.members()::contains).count();
      if (previous.position() >= view.position() || 2 * kept <= previous.members().size()) {
        violation(Rule.VIEWS, view + " cannot follow " + previous);
      }
    }
  }

  private void violation(Rule rule, String what) {
    findings.violation(rule, "group " + group + ": " + what);
  }
}
