package io.viewq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.api.backend.Awaited;
import io.viewq.api.backend.RecoveryOrder;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.topology.MapChange;
import io.viewq.group.Epoch;
import io.viewq.group.NodeId;
import io.viewq.group.Status;
import io.viewq.group.Status.Role;
import io.viewq.group.flush.Consent;
import io.viewq.group.log.Mark;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Group 0 and the directory wait on three nodes. n1 is empty, n2 lags, and n3 has everything. */
class RecoverCommandTest extends CommandTest {
  private static final Mark NEWEST = new Mark(new Epoch(3, -7), 80);
  private static final int DIRECTORY = 1;

  private record Word(int node, RecoveryOrder order) {}

  private final List<Word> words = new CopyOnWriteArrayList<>();
  private final List<Consent> directoryConsents = new CopyOnWriteArrayList<>();
  private volatile int wordsNeeded = 1;

  @BeforeEach
  void start() throws IOException {
    startNodes(3);
    nodes.get(1).logEnd = Optional.of(new Mark(new Epoch(2, 5), 90));
    nodes.get(2).logEnd = Optional.of(NEWEST);
    for (ScriptedNode node : nodes) {
      node.status = new Status(Role.JOINING, null, false, false, 0, "more disks");
      node.onRecover =
          order -> {
            if (order.consentFor(DIRECTORY).isPresent()) {
              return recoverDirectory(order);
            }
            words.add(new Word(nodes.indexOf(node) + 1, order));
            if (words.size() >= wordsNeeded) {
              serve();
            }
            return List.of(0);
          };
    }
  }

  private List<Integer> recoverDirectory(RecoveryOrder order) {
    assertThat(order.consentFor(0)).as("the directory comes first").isEmpty();
    directoryConsents.add(order.consentFor(DIRECTORY).orElseThrow());
    serveDirectory();
    return List.of(DIRECTORY);
  }

  private void serveDirectory() {
    for (ScriptedNode node : nodes) {
      Role role = node.equals(nodes.getFirst()) ? Role.SEQUENCER : Role.FOLLOWER;
      node.directoryStatus = Optional.of(new Status(role, null, true, true, 0, ""));
    }
  }

  @Test
  void changesNothingWithoutConfirmation() {
    type("");
    Outcome outcome = viewq("recover");
    assertThat(outcome.exitCode()).isEqualTo(2);
    assertThat(outcome.out()).contains("lost for good");
    assertThat(words).isEmpty();
  }

  @Test
  void stopsOnceNoGroupWaits() {
    type("recover\n");
    assertThat(viewq("recover").exitCode()).isZero();
    assertThat(viewq("recover --yes").out()).contains("nothing to recover");
    assertThat(words).hasSize(1);
  }

  @Test
  void listsWhatWasLeftOutAndSaysToCompleteWhatWasDone() {
    String file = "set-aside/tasks-left-out-of-group-0-after-7-events.jsonl";
    nodes.forEach(node -> node.isQuarantined = true);
    nodes.getLast().leftOutLines =
        Map.of(file, List.of("{\"zone\":\"wh07\",\"task\":\"o9\\u001b\",\"event\":\"completed\"}"));

    String said = viewq("recover --yes").out();

    assertThat(said)
        .containsPattern("wh07 .* o9\\\\u001[bB] +completed")
        .contains("n3  " + file)
        .containsSubsequence("Complete the held", "Do not", "'viewq resume'", "Claim each other");
    assertThat(viewq("recover --yes").out()).contains("nothing to recover", file);
  }

  @Test
  void saysThatARecoveredGroupWaitsForTheDirectory() {
    String awaited = "word of the zones that the group still owns";
    nodes.forEach(node -> node.awaited = Awaited.DIRECTORY);
    nodes.forEach(node -> node.status = new Status(Role.FOLLOWER, null, true, false, 0, awaited));

    Outcome outcome = viewq("recover --yes");

    assertThat(outcome.exitCode()).isEqualTo(4);
    assertThat(outcome.err())
        .contains("group 0 will serve only once the directory has answered")
        .doesNotContain("token");
    assertThat(words).isEmpty();
  }

  @Test
  void refusesAGroupWhoseReplicasHaveStopped() {
    String awaited = "help";
    nodes.forEach(node -> node.awaited = Awaited.MENDED_PROGRAM);
    nodes.forEach(node -> node.status = new Status(Role.FOLLOWER, null, false, false, 0, awaited));

    Outcome outcome = viewq("recover --yes");

    assertThat(outcome.exitCode()).isEqualTo(4);
    assertThat(outcome.err()).contains("group 0 has a replica that has stopped");
    assertThat(words).isEmpty();
  }

  @Test
  void holdsTheNodesToTheLogThatItLists() {
    Outcome outcome = viewq("recover --yes");

    assertThat(outcome.out()).containsPattern("group 0 and the directory +n3 +n2 +n1");
    assertThat(words).extracting(Word::node).containsExactly(3);
    assertThat(words.getFirst().order().consentFor(0)).contains(new Consent(NEWEST, false));
    assertThat(directoryConsents).containsExactly(new Consent(NEWEST, false));
  }

  @Test
  void asksAnotherNodeIfTheOneWithTheNewestLogCannotLead() {
    nodes.getLast().onRecover = _ -> List.of();

    assertThat(viewq("recover --yes").exitCode()).isZero();

    assertThat(words).extracting(Word::node).containsExactly(2);
    assertThat(words.getFirst().order().consentFor(0)).contains(new Consent(NEWEST, false));
  }

  @Test
  void startsAGroupEmptyOnlyIfThatIsAskedFor() {
    nodes.forEach(node -> node.logEnd = Optional.empty());

    Outcome refused = viewq("recover --yes");
    assertThat(refused.exitCode()).isEqualTo(2);
    assertThat(refused.err()).contains("any data of group 0", "--data", "--start-empty");
    assertThat(words).isEmpty();

    assertThat(viewq("recover --yes --start-empty").exitCode()).isZero();
    assertThat(words.getFirst().order().consentFor(0)).contains(Consent.TO_ANY_LOG);
  }

  @Test
  void aGroupThatHasItsDataWaitsForNoNodeThatItWasMovingTo() {
    beginToReplace(2, 3);

    assertThat(viewq("recover --yes").exitCode()).isZero();
  }

  private void beginToReplace(int... numbers) {
    List<MapChange> changes =
        IntStream.of(numbers)
            .<MapChange>mapToObj(
                number ->
                    new MapChange.Replace(
                        new NodeId(number), new Address("127.0.1." + number, 7400)))
            .toList();
    nodes.forEach(node -> node.changesUnderWay = changes);
  }

  @Test
  void aDirectoryWithoutDataNeedsNoConsentToLoseTasks() {
    nodes.forEach(node -> node.isDirectoryEmpty = true);
    wordsNeeded = 2;

    Outcome outcome = viewq("recover --yes");

    assertThat(outcome.exitCode()).as(outcome.err()).isZero();
    assertThat(outcome.out()).contains("newest map").doesNotContain("given up");
    assertThat(words.stream().flatMap(word -> word.order().consentFor(0).stream()))
        .extracting(Consent::leastEnd)
        .containsOnly(NEWEST);
    assertThat(directoryConsents).containsOnly(Consent.TO_ANY_LOG);
  }

  @Test
  void doesNotSuggestStartingEmptyWhileMostNodesAreMissing() {
    nodes.get(1).close();
    nodes.get(2).close();

    Outcome outcome = viewq("recover --yes");

    assertThat(outcome.exitCode()).isEqualTo(4);
    assertThat(outcome.err()).contains("majority").doesNotContain("--start-empty");
    assertThat(words).isEmpty();
  }

  @Test
  @Tag("slow")
  void waitsForAsLongAsTheNodesAreCopying() {
    wordsNeeded = 25;

    assertThat(viewq("recover --yes").exitCode()).isZero();

    assertThat(words).extracting(Word::node).containsOnly(3);
  }

  @Test
  @Tag("slow")
  void givesUpIfNoNodeCanGoOnFromThatLog() {
    serveDirectory();
    nodes.forEach(node -> node.onRecover = _ -> List.of());

    Outcome outcome = viewq("recover --yes");

    assertThat(outcome.exitCode()).isEqualTo(4);
    assertThat(outcome.err()).contains("the log that was listed");
  }

  @Test
  @Tag("slow")
  void saysWhyTheNodesStartNoGroupEmpty() {
    serveDirectory();
    for (ScriptedNode node : nodes) {
      node.logEnd = Optional.empty();
      node.refusals = Map.of(0, "its map may be outdated");
      node.onRecover = _ -> List.of();
    }

    Outcome outcome = viewq("recover --yes --start-empty");

    assertThat(outcome.exitCode()).isEqualTo(4);
    assertThat(outcome.err()).contains("its map may be outdated").doesNotContain("listed");
  }
}
