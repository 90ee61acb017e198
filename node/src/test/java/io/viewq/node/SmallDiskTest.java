package io.viewq.node;

import static io.viewq.cluster.TestClusters.await;
import static java.lang.Integer.parseInt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import io.viewq.api.RecordingCaller;
import io.viewq.api.backend.Backend;
import io.viewq.cluster.TestClusters;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.MemoryPlan;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.config.Sizing;
import io.viewq.group.NodeId;
import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.state.validation.ValidRequest;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One node has a small file system. It is skipped where a user may not mount one. */
@Tag("slow")
class SmallDiskTest {
  private static final int DISK_BYTES = 64 << 20;

  /** Runs the nodes where that file system is mounted. Fails by throwing. */
  static final class Child {
    private static final int TASK_BYTES = 75_000;

    private interface Step {
      void take(int zone, int task) throws Exception;
    }

    private final int groups;
    private final int zones;
    private final int producers;
    private final int tasksInZone;
    private final List<Node> nodes = new ArrayList<>();
    private final List<String> sessions = new ArrayList<>();
    private final Random random = new Random(1);

    private Child(int groups, int zones, int producers) {
      this.groups = groups;
      this.zones = zones;
      this.producers = producers;
      tasksInZone = 3 * DISK_BYTES / 2 / zones / TASK_BYTES;
    }

    public static void main(String[] args) throws Exception {
      new Child(parseInt(args[1]), parseInt(args[2]), parseInt(args[3])).run(Path.of(args[0]));
      Runtime.getRuntime().halt(0);
    }

    static void halt(Throwable failure) {
      failure.printStackTrace();
      Runtime.getRuntime().halt(1);
    }

    private void run(Path root) throws Exception {
      Thread.currentThread().setUncaughtExceptionHandler((_, failure) -> halt(failure));
      ClusterConfig cluster = TestClusters.cluster(3, groups, 3);
      for (String disk : List.of("first", "second", "small")) {
        // So little memory that the groups' windows together are more than may wait for the disk.
        MemoryPlan memory = new MemoryPlan(disk.equals("small") ? 64 << 20 : 256 << 20);
        nodes.add(
            Node.start(
                new NodeConfig(new NodeId(nodes.size() + 1), cluster),
                new NodePlaces(
                    root.resolve(disk + "-home"),
                    root.resolve(disk + "-home"),
                    root.resolve(disk).resolve("data")),
                new Sizing(2, 1, 1, memory),
                Child::halt));
      }
      await("ready", () -> nodes.stream().allMatch(node -> node.backend().isReady()));
      for (int zone = 0; zone < zones; zone++) {
        OpenSession open = OpenSession.newBuilder().setWorker("w").setKey("k").build();
        sessions.add(
            decide(zone, Request.newBuilder().setOpenSession(open))
                .getSessionOpened()
                .getSession());
      }

      inEachZone(
          (zone, task) -> write(zone, task, Write.newBuilder().setEnqueue(enqueue("t" + task))));
      assertThat(nodes.getLast().backend().isReady()).isFalse();
      inEachZone(
          (zone, task) -> {
            Cancel cancel = Cancel.newBuilder().setTask("t" + task).build();
            write(zone, tasksInZone + task, Write.newBuilder().setCancel(cancel));
          });
      while (!nodes.getLast().backend().isReady()) {
        Thread.sleep(100);
      }
    }

    private void inEachZone(Step step) throws Exception {
      try (ExecutorService pool = Executors.newFixedThreadPool(producers)) {
        for (int task = 1; task <= tasksInZone; task++) {
          List<Callable<Void>> round = new ArrayList<>();
          for (int zone = 0; zone < zones; zone++) {
            round.add(asCall(step, zone, task));
          }
          for (Future<Void> taken : pool.invokeAll(round)) {
            taken.get();
          }
        }
      }
    }

    private static Callable<Void> asCall(Step step, int zone, int task) {
      return () -> {
        step.take(zone, task);
        return null;
      };
    }

    private Enqueue enqueue(String id) {
      byte[] noise = new byte[TASK_BYTES];
      random.nextBytes(noise);
      String payload = '"' + Base64.getEncoder().encodeToString(noise) + '"';
      return Enqueue.newBuilder()
          .setQueue("pick")
          .addTasks(NewTask.newBuilder().setId(id).setPayload(ByteString.copyFromUtf8(payload)))
          .build();
    }

    private void write(int zone, long seq, Write.Builder write) throws Exception {
      decide(zone, Request.newBuilder().setWrite(write.setSession(sessions.get(zone)).setSeq(seq)));
    }

    /** Repeats a request, as a client would, until it has a final answer. */
    private Reply decide(int zone, Request.Builder request) throws Exception {
      while (true) {
        RecordingCaller caller = new RecordingCaller();
        nodes
            .getFirst()
            .backend()
            .submit(ValidRequest.of(request.setZone("z" + zone).build()), caller);
        Reply reply = caller.await();
        if (!Replies.asksForRetry(reply.getFailure().getCode())) {
          assertThat(reply.hasFailure()).as("%s", reply).isFalse();
          return reply;
        }
        Thread.sleep(20);
      }
    }
  }

  /** Runs one idle node there, and fills its disk as another program would. */
  static final class FillingChild {
    public static void main(String[] args) throws Exception {
      startAndFill(Path.of(args[0]));
      Runtime.getRuntime().halt(0);
    }

    static Backend startAndFill(Path root) throws Exception {
      Thread.currentThread().setUncaughtExceptionHandler((_, failure) -> Child.halt(failure));
      ClusterConfig cluster = TestClusters.cluster(1, 1, 1);
      Node node =
          Node.start(
              new NodeConfig(new NodeId(1), cluster),
              new NodePlaces(
                  root.resolve("home"),
                  root.resolve("home"),
                  root.resolve("small").resolve("data")),
              new Sizing(1, 1, 1, new MemoryPlan(32 << 20)),
              Child::halt);
      Backend backend = node.backend();
      await("a clean bill", () -> backend.isReady() && backend.findTrouble().join().isEmpty());

      long freeBytes = Files.getFileStore(root.resolve("small")).getUsableSpace();
      Files.write(root.resolve("small").resolve("filler"), new byte[(int) (freeBytes * 9 / 10)]);

      await("the trouble", () -> backend.findTrouble().join().orElse("").contains("low on space"));
      return backend;
    }

    private FillingChild() {}
  }

  /** Asks that node, by HTTP, to move a zone. */
  static final class MovingChild {
    public static void main(String[] args) throws Exception {
      var administration = FillingChild.startAndFill(Path.of(args[0])).administration();
      await("the founding", () -> administration.map().map().showsFounded(0));
      var address = administration.map().map().find(new NodeId(1)).orElseThrow().address();
      String move = "{\"change\": {\"action\": \"move_zones\", \"zones\": [\"dock\"]}}";
      HttpRequest request =
          HttpRequest.newBuilder(URI.create("http://" + address + "/v1/cluster/changes"))
              .POST(HttpRequest.BodyPublishers.ofString(move))
              .build();
      try (HttpClient http = HttpClient.newHttpClient()) {
        HttpResponse<String> answer = http.send(request, HttpResponse.BodyHandlers.ofString());
        assertThat(answer.statusCode()).as("%s", answer.body()).isEqualTo(409);
        assertThat(answer.body()).contains("n1 needs room");
      }
      assertThat(administration.map().map().splits()).isEmpty();
      Runtime.getRuntime().halt(0);
    }

    private MovingChild() {}
  }

  @TempDir Path root;

  @Test
  void aNodeThatManyBusyGroupsHaveOutgrownGivesSomeUpAndRejoins() throws Exception {
    runWithSmallDisk(Child.class, "8", "16", "1");
  }

  /** Each group is then a small part of the disk, and together they fill it within a second. */
  @Test
  void soDoesOneThatAllItsGroupsOutgrowAtOnce() throws Exception {
    runWithSmallDisk(Child.class, "64", "96", "96");
  }

  @Test
  void aCheckupFindsThatTheDiskIsLow() throws Exception {
    runWithSmallDisk(FillingChild.class);
  }

  @Test
  void aFullDiskDrainsByARecallAndByWorkWhileItsEventsAreKept() throws Exception {
    runWithSmallDisk(FullDiskDrain.class);
  }

  @Test
  void aMoveByHttpIsRefusedIfADiskLacksRoomForTheCopy() throws Exception {
    runWithSmallDisk(MovingChild.class);
  }

  private void runWithSmallDisk(Class<?> program, String... arguments) throws Exception {
    Files.createDirectory(root.resolve("small"));
    assumeTrue(startWithSmallDisk("true").waitFor() == 0, "cannot mount a file system");
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-Xmx1g",
                "-cp",
                System.getProperty("java.class.path"),
                program.getName(),
                root.toString()));
    command.addAll(List.of(arguments));
    Process child = startWithSmallDisk(command.toArray(String[]::new));
    try {
      boolean hasEnded = child.waitFor(5, TimeUnit.MINUTES);
      String output = Files.readString(root.resolve("output"));
      assertThat(hasEnded).as("it has ended: %s", output).isTrue();
      assertThat(child.exitValue()).as("%s", output).isZero();
    } finally {
      child.destroyForcibly().waitFor();
    }
  }

  /** The witnesses get a file system of their own too, so that none is left behind. */
  private Process startWithSmallDisk(String... command) throws IOException {
    String script =
        "mount -t tmpfs -o size="
            + DISK_BYTES
            + " none \"$0\" && mount -t tmpfs none /dev/shm && exec \"$@\"";
    List<String> words =
        new ArrayList<>(
            List.of("env", "unshare", "--map-root-user", "--mount", "sh", "-c", script));
    words.add(root.resolve("small").toString());
    words.addAll(List.of(command));
    return new ProcessBuilder(words)
        .redirectErrorStream(true)
        .redirectOutput(root.resolve("output").toFile())
        .start();
  }
}
