package io.viewq.lab.traffic;

import io.viewq.client.ViewqClient;
import io.viewq.lab.history.Entry.Exchange;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One worker. It pipelines, duplicates, gives up and reboots as the API allows, and in the end
 * learns what became of each of its operations.
 */
final class Device {
  private static final int MAX_PIPELINE = 8;

  /** What all devices share. */
  record Tools(Wire wire, DeviceThreads crew, Retrier retrier) {}

  private record Pending(Request operation, CompletableFuture<Exchange> answer) {}

  private final Wire wire;
  private final DeviceThreads crew;
  private final Retrier retrier;
  private final Site site;
  private final String worker;
  private final @Nullable ViewqClient client;
  private final SplittableRandom dice;
  private final RandomRequests whims;
  private String session = "";
  private long lastSeq;
  private int boots;

  /** Creates a device that uses the Java client, or plain HTTP if it is given none. */
  Device(Tools tools, Site site, @Nullable ViewqClient client, SplittableRandom dice) {
    wire = tools.wire();
    crew = tools.crew();
    retrier = tools.retrier();
    this.site = site;
    this.client = client;
    this.dice = dice;
    worker = "device-" + site.workers.size();
    site.workers.add(worker);
    whims = new RandomRequests(site, dice);
  }

  void configureZone() throws InterruptedException {
    boot();
    for (Configure settings : Site.SETTINGS) {
      ask(number(Write.newBuilder().setConfigure(settings)));
    }
  }

  void run(Duration perRequest) throws InterruptedException {
    boot();
    long nextNanos = crew.nowNanos();
    while (crew.awaitTime(nextNanos)) {
      long startNanos = crew.nowNanos();
      nextNanos = startNanos + act() * dice.nextLong(2 * perRequest.toNanos() + 1);
    }
  }

  /** Does one thing, and returns how many requests that was worth. */
  private int act() throws InterruptedException {
    if (dice.nextInt(5) == 0) {
      whims.learn(ask(whims.read(worker)).reply());
      return 1;
    }
    List<Pending> batch = new ArrayList<>();
    for (int left = dice.nextInt(6) == 0 ? dice.nextInt(MAX_PIPELINE) : 0; left >= 0; left--) {
      Request operation = number(whims.command());
      batch.add(new Pending(operation, launch(operation)));
    }
    if (dice.nextInt(150) == 0) {
      boot();
    }
    for (Pending pending : batch) {
      Exchange decision = decide(pending.operation(), Wire.await(pending.answer()));
      whims.learn(decision.reply());
      retrier.consider(pending.operation(), decision, dice);
    }
    return batch.size();
  }

  private void boot() throws InterruptedException {
    OpenSession.Builder open = OpenSession.newBuilder().setWorker(worker).setKey("boot-" + ++boots);
    if (client == null) {
      open.setReplaces(0); // The Java client finds the generation by itself.
    }
    Reply reply;
    do {
      reply = ask(site.request().setOpenSession(open).build()).reply();
      open.setReplaces(reply.getFailure().getGeneration());
    } while (reply.getFailure().hasGeneration());
    session = reply.getSessionOpened().getSession();
    lastSeq = 0;
    whims.learn(reply);
    if (dice.nextInt(4) == 0) {
      wire.send(anyNode(), site.request().setOpenSession(open).build(), Wire.PATIENCE);
    }
  }

  private Request number(Write.Builder write) {
    lastSeq += dice.nextInt(50) == 0 ? 2 : 1;
    return site.request().setWrite(write.setSession(session).setSeq(lastSeq)).build();
  }

  /** Sends an operation for the first time, now and then with too little patience. */
  private CompletableFuture<Exchange> launch(Request operation) {
    boolean hasty = dice.nextInt(100) == 0;
    Duration haste = Duration.ofMillis(dice.nextInt(1, 4));
    if (client != null) {
      return wire.call(client, operation, hasty ? haste : Wire.FOR_EVER);
    }
    Duration patience = hasty ? haste : Wire.PATIENCE.plusMillis(operation.getWrite().getWaitMs());
    CompletableFuture<Exchange> first = new CompletableFuture<>();
    for (int copies = dice.nextInt(12) == 0 ? 3 : 1; copies > 0; copies--) {
      int node = anyNode();
      crew.start(() -> first.complete(wire.send(node, operation, patience)));
    }
    return first;
  }

  private Exchange decide(Request operation, Exchange first) throws InterruptedException {
    if (first.isAnswered()) {
      return first;
    }
    // Sent again, a Java operation would take a new place in its session's order.
    return ask(client != null || dice.nextInt(3) == 0 ? Wire.resolving(operation) : operation);
  }

  private Exchange ask(Request request) throws InterruptedException {
    return wire.ask(client, anyNode(), request);
  }

  private int anyNode() {
    return 1 + dice.nextInt(wire.nodes());
  }
}
