import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.client.OutcomeUnknownException;
import io.viewq.client.Session;
import io.viewq.client.SessionEndedException;
import io.viewq.client.TaskException;
import io.viewq.client.Trust;
import io.viewq.client.ViewqClient;
import io.viewq.client.ViewqException;
import io.viewq.client.Zone;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Requeue;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * A robot that carries out the tasks in the queue {@code pick}, whichever servers fail.
 *
 * <pre>java -cp 'cli/target/lib/*' examples/Robot.java wh07 robot-12</pre>
 *
 * <p>It finds the cluster by VIEWQ_NODES, VIEWQ_CLUSTER_ID, VIEWQ_CA and VIEWQ_TOKEN.
 */
public final class Robot {
  private static final String LOCAL_NODES = "127.0.0.1:7400,127.0.0.1:7410,127.0.0.1:7420";
  private static final String QUEUE = "pick";
  private static final int LEGS = 3;
  private static final int MAX_RESUMPTIONS = 3;

  // Has a mark for each time that a claim was resumed. It must outlast the robot's reboots.
  private final Path resumptions;
  private Session session;
  // If a completion does not get through, the task is still held, but must not be picked again.
  // A restore gives it another token, so it is known by its attempt and its id.
  private String picked = "";

  private Robot(Session session) {
    this.session = session;
    UUID name =
        UUID.nameUUIDFromBytes((session.zone().name() + "\n" + session.worker()).getBytes(UTF_8));
    this.resumptions = Path.of(System.getProperty("java.io.tmpdir"), "viewq-robot-" + name);
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    if (arguments.length != 2) {
      System.err.println("usage: Robot ZONE WORKER");
      System.exit(2);
    }
    try (ViewqClient client = connect(System.getenv())) {
      new Robot(client.zone(arguments[0]).openSession(arguments[1]).run()).work();
    } catch (ViewqException e) {
      System.err.println(e.getMessage());
      System.exit(1);
    }
  }

  private void work() throws IOException, InterruptedException {
    Deque<ClaimedTask> tasks = new ArrayDeque<>(session.held()); // From before its reboot.
    while (true) {
      ClaimedTask task = tasks.poll();
      try {
        tasks.addAll(task == null ? claim() : carryOut(task));
      } catch (TaskException e) { // A supervisor has released it.
        picked = "";
        System.out.printf("lost '%s': %s%n", task.getId(), e.getMessage());
      } catch (OutcomeUnknownException | SessionEndedException e) {
        tasks = new ArrayDeque<>(recover(e));
      }
    }
  }

  private List<ClaimedTask> claim() {
    picked = ""; // It holds nothing, and a later task may have the same id.
    return session.claim(Duration.ofSeconds(30), QUEUE).run();
  }

  /** After a long time without Wi-Fi an answer is gone for good, but what it holds is known. */
  private List<ClaimedTask> recover(ViewqException failure) {
    if (failure.code() == ErrorCode.SESSION_SUPERSEDED) {
      throw failure; // Another robot has taken this name, and a new session would only fight it.
    }
    Zone zone = session.zone();
    if (failure.code() == ErrorCode.SESSION_EXPIRED) {
      session = zone.openSession(session.worker()).run();
    }
    return zone.heldBy(session.worker()).run();
  }

  /** Returns the next task, if the step that completed this one found any. */
  private List<ClaimedTask> carryOut(ClaimedTask task) throws IOException, InterruptedException {
    String pick = task.getAttempt() + " " + task.getId();
    if (!pick.equals(picked)) {
      if (session.held().contains(task) && countResumption(task) > MAX_RESUMPTIONS) {
        Requeue.Builder requeue =
            Requeue.newBuilder().setTask(task.getId()).setToken(task.getToken());
        session.requeue(requeue.setReason("it keeps crashing the robot").build()).run();
        System.out.printf("gave up '%s'%n", task.getId());
        return List.of();
      }
      System.out.printf("picking '%s': %s%n", task.getId(), task.getPayload().toStringUtf8());
      for (int leg = 0; leg < LEGS; leg++) {
        if (session.extend(task).run().getCancelRequested()) {
          session.requeue(task, Duration.ZERO).run();
          System.out.printf("stopped '%s'%n", task.getId());
          return List.of();
        }
        Thread.sleep(100); // Here a real robot would drive.
      }
      picked = pick;
    }
    List<ClaimedTask> following = session.complete(task, QUEUE).run();
    picked = "";
    Files.deleteIfExists(resumptions);
    System.out.printf("completed '%s'%n", task.getId());
    return following;
  }

  /** Only a claim counts as an attempt, so a task that crashes its robot would never be dead. */
  private int countResumption(ClaimedTask task) throws IOException {
    String mark = Long.toString(task.getToken());
    List<String> marks = Files.exists(resumptions) ? Files.readAllLines(resumptions) : List.of();
    int count = Collections.frequency(marks, mark) + 1;
    Files.write(resumptions, Collections.nCopies(count, mark));
    return count;
  }

  private static ViewqClient connect(Map<String, String> environment) throws IOException {
    String nodes = environment.getOrDefault("VIEWQ_NODES", LOCAL_NODES);
    ViewqClient.Builder builder =
        ViewqClient.builder(List.of(nodes.split(",")))
            .clusterId(environment.getOrDefault("VIEWQ_CLUSTER_ID", ""));
    if (environment.containsKey("VIEWQ_CA")) {
      try (InputStream pem = Files.newInputStream(Path.of(environment.get("VIEWQ_CA")))) {
        builder.tls(Trust.only(pem)).token(environment.getOrDefault("VIEWQ_TOKEN", ""));
      }
    }
    return builder.build();
  }
}
