package io.viewq.cli.warmup;

import com.google.protobuf.ByteString;
import io.viewq.admin.ClusterException;
import io.viewq.admin.connect.Credentials;
import io.viewq.admin.local.LocalCluster;
import io.viewq.client.IoThreads;
import io.viewq.client.Session;
import io.viewq.client.ViewqClient;
import io.viewq.cluster.config.Address;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.NewTask;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Devices that each connect, use the common commands on both ports, and leave. */
final class TrainingFleet {
  private static final int ZONES = 16;
  private static final int TASKS_EACH = 24;
  private static final int BACKLOG_EACH = 20;
  private static final String[] QUEUES = {"pick", "move", "count"};
  private static final Duration WAIT = Duration.ofMillis(200);

  private final LocalCluster cluster;
  private int nextDevice;

  TrainingFleet(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /** Returns when that many more devices have come and gone. */
  void work(int devices) throws IOException, InterruptedException {
    try (IoThreads threads = new IoThreads(2);
        HttpClient http = cluster.credentials().httpClient();
        ExecutorService running = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Callable<Integer>> shifts =
          IntStream.range(nextDevice, nextDevice + devices)
              .<Callable<Integer>>mapToObj(number -> () -> shift(number, threads, http))
              .toList();
      nextDevice += devices;
      for (Future<Integer> shift : running.invokeAll(shifts)) {
        shift.get();
      }
    } catch (ExecutionException e) {
      throw new ClusterException("a device failed on the temporary cluster: " + e.getCause(), e);
    }
  }

  private int shift(int number, IoThreads threads, HttpClient http)
      throws IOException, InterruptedException {
    SplittableRandom random = new SplittableRandom(number);
    String worker = "robot-" + number;
    String zone = "zone-" + number % ZONES;
    Credentials own = cluster.credentials().ofWorker(worker).join();
    List<String> nodes = cluster.addresses().stream().map(Address::toString).toList();
    try (ViewqClient client = own.javaClient(nodes).threads(threads).build()) {
      Session session = client.zone(zone).openSession(worker).run();
      session
          .enqueue(
              queue(random), IntStream.range(0, BACKLOG_EACH).mapToObj(_ -> task(random)).toList())
          .run();
      List<ClaimedTask> held = List.of();
      for (int round = 0; round < TASKS_EACH; round++) {
        String enqueued =
            session.enqueue(queue(random), List.of(task(random))).run().getFirst().getId();
        if (held.isEmpty()) {
          held = session.claim(random.nextBoolean() ? WAIT : Duration.ZERO, QUEUES).run();
        }
        if (!held.isEmpty()) {
          held = finish(session, held.getFirst(), random);
        }
        if (round == 0) {
          var _ = session.zone().task(enqueued).run();
        }
      }
      // The queue stays empty, so that the claim waits.
      session.claim(WAIT, "idle").run();
      workOverHttp(own, http, zone, client.zone(zone).openSession(worker).run().id());
    }
    return number;
  }

  private static List<ClaimedTask> finish(
      Session session, ClaimedTask task, SplittableRandom random) {
    if (random.nextInt(8) == 0) {
      session.extend(task).run();
    }
    if (random.nextInt(20) == 0) {
      session.requeue(task).run();
      return List.of();
    }
    return session.complete(task, random.nextInt(3) == 0 ? QUEUES : new String[0]).run();
  }

  private void workOverHttp(Credentials own, HttpClient http, String zone, String session)
      throws IOException, InterruptedException {
    for (int seq = 1; seq <= 2; seq++) {
      boolean isClaim = seq % 2 == 0;
      String path = "/v1/zones/" + zone + (isClaim ? "/claim" : "/enqueue");
      String body =
          isClaim
              ? "{\"queues\":[\"web\"]}"
              : "{\"queue\":\"web\",\"tasks\":[{\"payload\":{\"a\":1}}]}";
      HttpRequest request =
          own.request(cluster.addresses().getFirst(), path)
              .header("Idempotency-Key", session + ":" + seq)
              .header("Content-Type", "application/json")
              .POST(HttpRequest.BodyPublishers.ofString(body))
              .build();
      HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
      // A busy host may make the node ask for a retry, which is as good to record.
      if (response.statusCode() == 400) {
        throw new ClusterException(path + " was refused: " + response.body());
      }
    }
  }

  private static String queue(SplittableRandom random) {
    return QUEUES[random.nextInt(QUEUES.length)];
  }

  private static NewTask task(SplittableRandom random) {
    String payload = "{\"bin\":\"" + "x".repeat(random.nextInt(20, 200)) + "\"}";
    NewTask.Builder task =
        NewTask.newBuilder()
            .setPayload(ByteString.copyFromUtf8(payload))
            .setPriority(random.nextInt(5));
    if (random.nextBoolean()) {
      task.setId(new UUID(random.nextLong(), random.nextLong()).toString());
    }
    if (random.nextInt(3) == 0) {
      task.setLock("pallet-" + random.nextInt(2_000));
    }
    return task.build();
  }
}
