package io.viewq.simulator.observe;

/** Hears each observation at the simulated moment at which it happens. */
public interface Observer {
  void observe(Observation observation);
}
