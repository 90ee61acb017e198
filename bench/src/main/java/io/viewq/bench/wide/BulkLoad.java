package io.viewq.bench.wide;

import io.viewq.client.Session;
import io.viewq.client.ViewqClient;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.QueueInfo;
import java.io.IOException;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Loads tasks with ids and 200-byte payloads into 256 zones, and counts them there. */
final class BulkLoad {
  private static final int ZONES = 256;
  private static final int CLIENTS = 4;
  private static final int BATCHES_IN_FLIGHT_PER_CLIENT = 16;

  enum Way {
    JAVA,
    IMPORT,
    /** An import in which every second task waits for the one before. */
    STEPS
  }

  private interface Loading {
    void run() throws IOException, InterruptedException;
  }

  private final Site site;
  private final int tasksPerZone;

  /** Is new to the cluster, and begins every id. */
  private final String queue = UUID.randomUUID().toString().substring(0, 8);

  BulkLoad(Site site, int tasks) {
    this.site = site;
    this.tasksPerZone = Math.ceilDiv(tasks, ZONES);
  }

  /** Returns the rate and its cost, in words. */
  String run(Way way) throws IOException, InterruptedException {
    return switch (way) {
      case JAVA -> time(this::send);
      case IMPORT, STEPS -> {
        Path file = writeFile(way == Way.STEPS);
        try {
          yield time(
              () ->
                  WrongAnswer.unless(
                      site.command(List.of("import", file.toString()), "").succeeded(),
                      "the import succeeds"));
        } finally {
          Files.delete(file);
        }
      }
    };
  }

  private String time(Loading loading) throws IOException, InterruptedException {
    Duration cpuBefore = site.cluster().usage().cpu();
    long startNanos = System.nanoTime();
    loading.run();
    double seconds = (double) (System.nanoTime() - startNanos) / 1e9;
    Duration cpu = site.cluster().usage().cpu().minus(cpuBefore);
    for (int zone = 0; zone < ZONES; zone++) {
      QueueInfo counts = site.client().zone(nameOf(zone)).queue(queue).run();
      WrongAnswer.unless(
          counts.getReady() + counts.getBlocked() == tasksPerZone, "every task is there once");
    }
    double tasks = (double) tasksPerZone * ZONES;
    return String.format(
        Locale.ROOT,
        "%,.0f tasks a second, %.1f CPU-s per million on each node",
        tasks / seconds,
        (double) cpu.toNanos() / 1e3 / tasks / site.cluster().nodes().size());
  }

  private void send() {
    List<CompletableFuture<Void>> senders =
        IntStream.range(0, CLIENTS)
            .mapToObj(
                share -> CompletableFuture.runAsync(() -> send(share), Thread::startVirtualThread))
            .toList();
    senders.forEach(CompletableFuture::join);
  }

  private void send(int share) {
    try (ViewqClient client = site.cluster().client()) {
      List<CompletableFuture<Session>> sessions =
          IntStream.iterate(share, zone -> zone < ZONES, zone -> zone + CLIENTS)
              .mapToObj(zone -> client.zone(nameOf(zone)).openSession().start())
              .toList();
      Pipeline pipeline = new Pipeline(BATCHES_IN_FLIGHT_PER_CLIENT);
      for (int from = 0; from < tasksPerZone; from += Limits.TASKS_PER_REQUEST) {
        for (CompletableFuture<Session> session : sessions) {
          List<NewTask> batch =
              IntStream.range(from, Math.min(tasksPerZone, from + Limits.TASKS_PER_REQUEST))
                  .mapToObj(this::task)
                  .toList();
          pipeline.add(session.join().enqueue(queue, batch).start());
        }
      }
      pipeline.finish();
    }
  }

  private Path writeFile(boolean hasSteps) throws IOException {
    Path file = site.cluster().directory().resolve(queue + ".jsonl");
    try (Writer out = Files.newBufferedWriter(file)) {
      for (int number = 0; number < tasksPerZone; number++) {
        for (int zone = 0; zone < ZONES; zone++) {
          NewTask task = task(number);
          out.write(
              "{\"zone\":\""
                  + nameOf(zone)
                  + "\",\"queue\":\""
                  + queue
                  + "\",\"id\":\""
                  + task.getId());
          if (hasSteps && number % 2 == 1) {
            out.write("\",\"after\":[\"" + idOf(number - 1) + "\"]");
          } else {
            out.write('"');
          }
          out.write(",\"payload\":" + task.getPayload().toStringUtf8() + "}\n");
        }
      }
    }
    // Or the kernel would be writing it out while the nodes sync their logs.
    try (FileChannel written = FileChannel.open(file)) {
      written.force(true);
    }
    return file;
  }

  private NewTask task(int number) {
    return Plot.task().setId(idOf(number)).build();
  }

  private String idOf(int number) {
    return queue + "-" + number;
  }

  private static String nameOf(int zone) {
    return "bulk-" + zone;
  }
}
