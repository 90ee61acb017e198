package io.viewq.lab.audit;

import io.viewq.lab.audit.model.Rule;
import io.viewq.lab.history.Entry.Exchange;
import io.viewq.lab.history.Text;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** What an audit found, and how much it had to go on. */
public final class Findings {
  private static final int EXAMPLES_PER_RULE = 3;

  /** The situations that a record reached, without which a rule would hold for nothing. */
  public enum Evidence {
    EXCHANGES,
    WRITES_APPLIED,
    READS_ANSWERED,
    STEPS_REPLAYED_ON_THE_MODEL,
    STEPS_ORDERED_ACROSS_A_SPLIT,
    EVENTS_READ,
    COPIES_REFUSED,
    COPIES_UNANSWERED,
    RETRIES_REPLAYED,
    REPLAYS_IN_THE_LAST_SECOND_OF_THE_WINDOW,
    EXPIRIES_WITHIN_THREE_SECONDS_OF_THE_WINDOW,
    REPLAYS_WITH_REVOKED_TASKS,
    OPERATIONS_ABORTED,
    OPERATIONS_SUPERSEDED,
    OPERATIONS_EXPIRED_UNDECIDED,
    FAULTS,
    VIEWS,
    DIGESTS_COMPARED
  }

  private final Map<Rule, List<String>> examples = new EnumMap<>(Rule.class);
  private final Map<Evidence, Long> evidence = new EnumMap<>(Evidence.class);
  private final List<String> gaps = new ArrayList<>();
  private long violations;

  void violation(Rule rule, String what) {
    violations++;
    List<String> kept = examples.computeIfAbsent(rule, _ -> new ArrayList<>());
    if (kept.size() < EXAMPLES_PER_RULE) {
      kept.add(what);
    }
  }

  void violation(Rule rule, String what, Exchange exchange) {
    violation(rule, what + ": " + Text.of(exchange));
  }

  void gap(String what) {
    gaps.add(what);
  }

  void saw(Evidence kind) {
    evidence.merge(kind, 1L, Long::sum);
  }

  public long count(Evidence kind) {
    return evidence.getOrDefault(kind, 0L);
  }

  public long violations() {
    return violations;
  }

  /** Returns the first few violations of each rule that was broken. */
  public Map<Rule, List<String>> examples() {
    return Collections.unmodifiableMap(examples);
  }

  /** Returns the parts of the record that could not be checked, with the reasons. */
  public List<String> gaps() {
    return Collections.unmodifiableList(gaps);
  }
}
