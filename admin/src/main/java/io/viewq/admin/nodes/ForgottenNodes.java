package io.viewq.admin.nodes;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import io.viewq.cluster.config.Address;
import io.viewq.cluster.topology.ForgottenPage;
import io.viewq.cluster.topology.ForgottenPage.History;
import io.viewq.cluster.topology.Member;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The nodes that know something which a recovered directory has forgotten, whether or not the
 * cluster's map lists them.
 *
 * @param silent the other nodes of forgotten maps, which did not answer
 * @param unaware those that answer, and have not heard of the directory's last recovery
 */
public record ForgottenNodes(
    Map<Address, ForgottenPage> pages, List<Address> silent, List<Address> unaware) {
  /** One to the map's nodes, one to those that have called them, and one to the rest of theirs. */
  private static final int ROUNDS = 3;

  /** Begins with the nodes at those addresses. */
  public static ForgottenNodes find(Nodes nodes, List<Address> running) {
    Map<Address, ForgottenPage> pages = new LinkedHashMap<>();
    List<Address> due = running;
    Set<Address> asked = new HashSet<>(due);
    List<Address> silent = new ArrayList<>();
    for (int round = 0; round < ROUNDS; round++) {
      Map<Address, ForgottenPage> answers = nodes.forgottenAt(due);
      if (round > 0) {
        due.stream().filter(address -> !answers.containsKey(address)).forEach(silent::add);
      }
      pages.putAll(answers);
      due = answers.values().stream().flatMap(ForgottenNodes::leadsOf).filter(asked::add).toList();
    }
    long era = pages.values().stream().mapToLong(ForgottenPage::directoryEra).max().orElse(0);
    List<Address> unaware =
        pages.entrySet().stream()
            .filter(it -> it.getValue().directoryEra() < era)
            .map(Map.Entry::getKey)
            .toList();
    pages.values().removeIf(page -> page.histories().isEmpty());
    return new ForgottenNodes(pages, silent, unaware);
  }

  /** Returns the latest map that any of them has of the same history as that one. */
  public History latestOf(History history) {
    return pages.values().stream()
        .flatMap(page -> page.histories().stream())
        .filter(it -> it.map().directoryEra() == history.map().directoryEra())
        .max(comparingLong(it -> it.map().version()))
        .orElse(history);
  }

  /** Says, for each forgotten history, what it has and what an operator can do. */
  public List<String> describe() {
    Stream<String> histories =
        pages.keySet().stream()
            .collect(groupingBy(it -> historyAt(it).map().directoryEra(), TreeMap::new, toList()))
            .values()
            .stream()
            .map(this::describe);
    return Stream.concat(histories, describeUnaware().stream()).toList();
  }

  private Optional<String> describeUnaware() {
    return Optional.of(
            "the nodes at %s have not heard that the directory was recovered, and may serve the same zones. If that lasts, they are cut off, or refuse its nodes as removed ones: stop one side"
                .formatted(unaware))
        .filter(_ -> !unaware.isEmpty());
  }

  private String describe(List<Address> holders) {
    History history = latestOf(historyAt(holders.getFirst()));
    List<Address> fenced = holders.stream().filter(it -> pageAt(it).fenced()).toList();
    List<String> unseen =
        history.map().nodes().stream()
            .filter(member -> silent.contains(member.address()))
            .map(member -> member.node() + " at " + member.address())
            .toList();
    List<String> sentences = new ArrayList<>();
    sentences.add(
        "the directory was recovered without %s."
            .formatted(
                history.grants().isEmpty() ? names(holders) : String.join(", ", history.grants())));
    if (!fenced.isEmpty()) {
      sentences.add("Fenced, with their data kept: %s.".formatted(names(fenced)));
    }
    if (!unseen.isEmpty()) {
      sentences.add(
          "Out of reach, and NOT known to be fenced: %s.".formatted(String.join(", ", unseen)));
    }
    sentences.add(choices(history, holders));
    return String.join(" ", sentences);
  }

  private static String choices(History history, List<Address> holders) {
    String discard =
        "'viewq cluster discard %s'"
            .formatted(holders.stream().map(Address::toString).collect(joining(" ")));
    if (history.grants().isEmpty()) {
      return "The cluster has gone on without them. Run %s".formatted(discard);
    }
    if (!history.obstacle().isEmpty()) {
      return "That cannot be adopted, since %s. To give it up, and save its tasks for import, run %s"
          .formatted(history.obstacle(), discard);
    }
    if (history.secondOwners().isEmpty()) {
      return "The directory takes that back as soon as it hears of it";
    }
    return "Groups %s may have served the same zones since, so stop the robots there. To keep the forgotten tasks, run 'viewq cluster adopt %s'. To keep those groups', run %s. Either saves the other side's tasks for import"
        .formatted(history.secondOwners(), holders.getFirst(), discard);
  }

  private String names(List<Address> addresses) {
    return addresses.stream().map(it -> pageAt(it).node() + " at " + it).collect(joining(", "));
  }

  private History historyAt(Address address) {
    return pageAt(address).histories().getFirst();
  }

  private ForgottenPage pageAt(Address address) {
    return requireNonNull(pages.get(address));
  }

  private static Stream<Address> leadsOf(ForgottenPage page) {
    return Stream.concat(
        page.strangers().stream(),
        page.histories().stream().flatMap(it -> it.map().nodes().stream()).map(Member::address));
  }
}
