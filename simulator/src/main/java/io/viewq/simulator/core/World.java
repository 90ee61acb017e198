package io.viewq.simulator.core;

import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observer;
import java.util.ArrayList;
import java.util.List;

/** What all parts of one run share. */
public final class World {
  private final Scheduler scheduler = new Scheduler();
  private final Dice dice;
  private final Trace trace;
  private final List<Observer> observers = new ArrayList<>();

  public World(long seed, Trace.Printing printing) {
    dice = new Dice(seed);
    trace = new Trace(scheduler, printing);
  }

  public Scheduler scheduler() {
    return scheduler;
  }

  /** Returns dice of the caller's own. */
  public Dice newDice() {
    return dice.fork();
  }

  public Trace trace() {
    return trace;
  }

  /** Adds an observer, which hears each observation after those added before it. */
  public void watch(Observer observer) {
    observers.add(observer);
  }

  public void report(Observation observation) {
    for (Observer observer : observers) {
      observer.observe(observation);
    }
  }
}
