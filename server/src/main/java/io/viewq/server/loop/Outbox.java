package io.viewq.server.loop;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** Gathers one thread's calls to another, and hands them over in order, with one wake-up. */
public final class Outbox {
  private final Executor receiver;
  private final Agenda.Item handOver;
  private List<Runnable> calls = new ArrayList<>();

  /** The calls leave when the sending thread runs that agenda. */
  public Outbox(Agenda sending, Executor receiver) {
    this.receiver = receiver;
    this.handOver = sending.item(this::handOver);
  }

  public void add(Runnable call) {
    calls.add(call);
    handOver.markDue();
  }

  private void handOver() {
    List<Runnable> batch = calls;
    calls = new ArrayList<>(batch.size());
    receiver.execute(() -> batch.forEach(Runnable::run));
  }
}
