import io.viewq.client.Trust;
import io.viewq.client.ViewqClient;
import io.viewq.client.ViewqException;
import io.viewq.client.Zone;
import io.viewq.client.worker.Job;
import io.viewq.client.worker.JobStoppedException;
import io.viewq.client.worker.Worker;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * A robot that carries out the tasks in the queue {@code pick}, whichever servers fail.
 *
 * <pre>java -cp 'cli/target/lib/*' examples/Robot.java wh07 robot-12</pre>
 *
 * <p>It finds the cluster by VIEWQ_NODES, VIEWQ_CLUSTER_ID, VIEWQ_CA and VIEWQ_TOKEN.
 */
public final class Robot {
  private static final String LOCAL_NODES = "127.0.0.1:7400,127.0.0.1:7410,127.0.0.1:7420";
  private static final int LEGS = 3;

  private static String pick(Job job) throws InterruptedException {
    String id = job.task().getId();
    System.out.printf("picking '%s': %s%n", id, job.task().getPayload().toStringUtf8());
    try {
      for (int leg = 0; leg < LEGS; leg++) {
        job.sleep(Duration.ofMillis(100)); // Here a real robot would call job.check(), and drive.
      }
    } catch (JobStoppedException stop) {
      System.out.printf("stopped '%s': %s%n", id, stop.reason()); // Here it would brake.
      throw stop;
    }
    return "{\"picked\": true}";
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    if (arguments.length != 2) {
      System.err.println("usage: Robot ZONE WORKER");
      System.exit(2);
    }
    try (ViewqClient client = connect(System.getenv())) {
      Zone zone = client.zone(arguments[0]);
      Worker worker =
          Worker.builder(zone, arguments[1], List.of("pick"), Robot::pick)
              .onCompleted(task -> System.out.printf("completed '%s'%n", task.getId()))
              .build();
      Runtime.getRuntime().addShutdownHook(new Thread(() -> worker.stop(Duration.ofSeconds(5))));
      worker.run();
    } catch (ViewqException e) {
      System.err.println(e.getMessage());
      System.exit(1);
    }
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
