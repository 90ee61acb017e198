package io.viewq.simulator.check;

import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observer;
import java.util.List;
import java.util.function.LongSupplier;

/** All the checkers of one run. */
public final class Checkers implements Observer {
  private final History history;
  private final StandbyChecker standbys;
  private final List<Checker> checkers;

  public Checkers(Setup setup, LongSupplier nowMillis) {
    history = new History(nowMillis);
    standbys = new StandbyChecker(history);
    checkers =
        List.of(
            new TotalOrderChecker(history),
            new DurabilityChecker(history),
            new WordChecker(history),
            new StabilityChecker(history),
            new FlushChecker(history),
            new PrimaryViewChecker(history),
            new RosterChecker(history, setup.size()),
            new CatchUpChecker(history),
            new SenderOrderChecker(history),
            new BarrierChecker(history),
            new GroupTimeChecker(history),
            new RetryChecker(history, setup.retryWindowMillis()),
            new NoGoingBackChecker(history),
            new ExactlyOnceChecker(history),
            new SingleHolderChecker(history),
            new DeadlineChecker(history),
            new LeaseChecker(history),
            new WaitingHolderChecker(history),
            new LateCopyChecker(history),
            new OpeningChecker(history),
            new EventChecker(history),
            new OwnerChecker(history, setup.allZones()),
            new LevelChecker(history, setup.firstProgram().highestLevel()),
            standbys,
            new ConvergenceChecker(history));
  }

  @Override
  public void observe(Observation observation) {
    for (Checker checker : checkers) {
      checker.observe(observation);
    }
    history.observe(observation);
  }

  /** Whether every replica and copy has delivered all that any replica of its group has. */
  public boolean areReplicasLevel() {
    return history.areReplicasLevel() && standbys.areCopiesLevel();
  }

  /** Judges the whole history. Call it once the cluster has recovered and been audited. */
  public void finish() {
    checkers.forEach(Checker::finish);
  }
}
