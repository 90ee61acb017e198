package io.viewq.lab.faults;

import static java.util.stream.Collectors.joining;

import io.viewq.admin.local.LocalNode;
import io.viewq.lab.stage.Stage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Draws rounds of faults from a seed. A round has one fault, often another on top of it, and often
 * a third during the recovery. It ends when all nodes are ready again.
 */
final class Schedule {
  private static final int MAX_HOLD_MILLIS = 7_000;
  private static final int MAX_GAP_MILLIS = 2_500;

  /** Waits until all nodes are ready. */
  interface Recovery {
    void await() throws IOException, InterruptedException;
  }

  /** Happens just before a round's first fault, and returns whether a node came or went. */
  interface Prelude {
    boolean play(FaultKind coming) throws IOException, InterruptedException;
  }

  private final FaultInjector saboteur;
  private final SplittableRandom dice;
  private final Consumer<String> announce;
  private final List<FaultKind> kinds;
  // Dealt like cards, so that even a short run meets many kinds.
  private final List<FaultKind> deck = new ArrayList<>();

  Schedule(FaultInjector saboteur, SplittableRandom dice, Consumer<String> announce) {
    this.saboteur = saboteur;
    this.dice = dice;
    this.announce = announce;
    kinds = Stream.of(FaultKind.values()).filter(saboteur::canDo).toList();
  }

  /**
   * Plays a round on a cluster whose nodes are all ready.
   *
   * @param lastMoment is for what would be over if it began with the prelude
   */
  void playRound(Prelude prelude, Stage.Action lastMoment, Recovery recovery)
      throws IOException, InterruptedException {
    if (deck.isEmpty()) {
      deck.addAll(kinds);
      Collections.shuffle(deck, dice);
    }
    FaultKind mishap = deck.removeLast();
    List<LocalNode> victims = victims(mishap);
    for (LocalNode node : victims.subList(0, mishap.rolledBack(victims.size()))) {
      if (!saboteur.hasImage(node)) {
        strike(FaultKind.KILL, List.of(node));
        saboteur.mend();
        recovery.await();
      }
    }
    boolean hasOtherNodes = prelude.play(mishap) && mishap.rolledBack(victims.size()) == 0;
    Thread.sleep(dice.nextInt(500, MAX_GAP_MILLIS));
    lastMoment.run();
    strike(mishap, hasOtherNodes ? victims(mishap) : victims);
    if (dice.nextInt(3) == 0) {
      Thread.sleep(dice.nextInt(600));
      strikeSparingDisks();
    }
    holdThenMend(dice.nextInt(3) == 0 ? MAX_HOLD_MILLIS : MAX_GAP_MILLIS);
    if (dice.nextInt(3) == 0) {
      Thread.sleep(dice.nextInt(MAX_GAP_MILLIS));
      strikeSparingDisks();
      holdThenMend(MAX_GAP_MILLIS);
    }
    recovery.await();
  }

  private void strikeSparingDisks() throws IOException, InterruptedException {
    List<FaultKind> mild = kinds.stream().filter(kind -> kind.harm != FaultKind.Harm.DISK).toList();
    FaultKind mishap = mild.get(dice.nextInt(mild.size()));
    strike(mishap, victims(mishap));
  }

  private List<LocalNode> victims(FaultKind mishap) {
    List<LocalNode> nodes = new ArrayList<>(saboteur.nodes());
    Collections.shuffle(nodes, dice);
    return nodes.subList(
        0, Math.min(nodes.size(), dice.nextInt(mishap.fewestVictims, mishap.mostVictims + 1)));
  }

  private void strike(FaultKind mishap, List<LocalNode> victims)
      throws IOException, InterruptedException {
    announce.accept(
        mishap.name().toLowerCase(Locale.ROOT).replace('_', ' ')
            + victims.stream().map(LocalNode::name).collect(joining(" ", ": ", "")));
    saboteur.strike(mishap, victims);
  }

  private void holdThenMend(int maxMillis) throws IOException, InterruptedException {
    Thread.sleep(dice.nextInt(maxMillis));
    saboteur.mend();
  }
}
