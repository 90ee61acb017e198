package io.viewq.bench.apply;

import io.viewq.group.Checkpoint;
import io.viewq.state.validation.InvalidRequestException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/**
 * Makes the store of a node that has been at work for hours, in minutes. It loads the backlog, and
 * then finishes tasks at the workload's rate in group time, but in batches and on several threads.
 */
final class History {
  private static final int THREADS = 7;
  private static final int REQUESTS_PER_PASS = 128;

  /** Between two checkpoints, which makes half a million tasks a second. */
  private static final int LOADING_REQUESTS = 2_500;

  private static final int OPERATIONS_PER_TASK = 3;
  private static final int REPORTS = 10;

  private final Workload workload;
  private final BenchNode node;
  private final ExecutorService threads;
  private final List<Devices> devices = new ArrayList<>();
  private final double[] shares;

  private History(Workload workload, BenchNode node, ExecutorService threads) {
    this.workload = workload;
    this.node = node;
    this.threads = threads;
    this.shares = IntStream.range(0, workload.groups).mapToDouble(workload::shareOfGroup).toArray();
    for (int group = 0; group < workload.groups; group++) {
      int only = group;
      devices.add(new Devices(new Workload(-group), zone -> zone % workload.groups == only));
    }
  }

  static void make(Workload workload, Path directory)
      throws IOException, InterruptedException, ExecutionException {
    try (BenchNode node = new BenchNode(directory, workload);
        ExecutorService threads = Executors.newFixedThreadPool(THREADS)) {
      History history = new History(workload, node, threads);
      history.load();
      history.finish();
    }
  }

  private void load() throws IOException, InterruptedException, ExecutionException {
    long startBytes = Meter.writtenBytes();
    devices.forEach(Devices::addLoaders);
    while (devices.stream().anyMatch(Devices::haveWork)) {
      serveUntilCheckpoint(LOADING_REQUESTS);
    }
    report("loaded", workload.backlog, Meter.writtenBytes() - startBytes);
  }

  private void finish() throws IOException, InterruptedException, ExecutionException {
    devices.forEach(Devices::addFinishers);
    long tasks = workload.rate * BenchNode.CHECKPOINT_MILLIS / 1_000 / OPERATIONS_PER_TASK;
    long checkpoints = Math.ceilDiv(workload.finished, tasks * REPORTS);
    for (int report = 0; report < REPORTS; report++) {
      long startBytes = Meter.writtenBytes();
      for (long left = checkpoints; left > 0; left--) {
        serveUntilCheckpoint(Devices.requestsToFinish(tasks));
      }
      report("finished", checkpoints * tasks, Meter.writtenBytes() - startBytes);
    }
  }

  private void report(String done, long tasks, long writtenBytes) throws IOException {
    node.save();
    System.out.printf(
        "history, %d s: %s %d tasks, writing %d bytes each; %s%n",
        node.nowMillis() / 1_000, done, tasks, writtenBytes / tasks, node.describeFiles());
  }

  private void serveUntilCheckpoint(long requests) throws InterruptedException, ExecutionException {
    List<Future<?>> work = new ArrayList<>();
    for (int i = 0; i < workload.groups; i++) {
      int group = i;
      work.add(threads.submit(() -> serve(group, requests * shares[group])));
    }
    for (Future<?> done : work) {
      done.get();
    }
    node.advanceTo(node.nowMillis() + BenchNode.CHECKPOINT_MILLIS);
  }

  /** Ends with the write-back, which the checkpoint would do on one thread for all groups. */
  private Checkpoint serve(int group, double requests) throws InvalidRequestException {
    BenchNode.Replica replica = node.replicas.get(group);
    replica.dispatcher.tick();
    for (double left = requests; left > 0 && devices.get(group).haveWork(); ) {
      List<Devices.Turn> turns =
          devices.get(group).nextTurns((int) Math.ceil(Math.min(left, REQUESTS_PER_PASS)));
      turns.forEach(turn -> replica.dispatcher.submit(turn.request(), turn.caller()));
      left -= turns.size();
      while (!replica.order().isEmpty()) {
        // What is left in flight would time out at the next checkpoint.
      }
    }
    return replica.dispatcher.writeBack();
  }
}
