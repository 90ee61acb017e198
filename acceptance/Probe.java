import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.viewq.client.ViewqClient;
import io.viewq.client.ViewqException;
import io.viewq.client.Zone;
import io.viewq.client.worker.GiveBackException;
import io.viewq.client.worker.Job;
import io.viewq.client.worker.JobStoppedException;
import io.viewq.client.worker.Worker;
import io.viewq.protocol.wire.ClaimedTask;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Scanner;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** The same as probe.py: NODES ZONE NAME CONCURRENCY HEARTBEAT. */
public final class Probe {
  private static final int LEG_MILLIS = 20;
  private static final Duration LONGEST = Duration.ofMillis(Long.MAX_VALUE);

  private static volatile Worker worker;
  private static final List<JobStoppedException> stops = new CopyOnWriteArrayList<>();

  public static void main(String[] arguments) throws InterruptedException {
    Zone zone = ViewqClient.connect(arguments[0].split(",")).zone(arguments[1]);
    worker =
        Worker.builder(zone, arguments[2], List.of("q"), Probe::handle)
            .concurrency(Integer.parseInt(arguments[3]))
            .heartbeat(arguments[4].equals("quick") ? Duration.ofMillis(500) : LONGEST)
            .onCompleted(Probe::onCompleted)
            .build();
    Thread stopping = new Thread(Probe::obey);
    stopping.setDaemon(true);
    stopping.start();
    try {
      worker.run();
      say("returned");
      stopping.join();
    } catch (ViewqException e) {
      say("failed", e.code());
    }
  }

  private static void obey() {
    for (Scanner input = new Scanner(System.in, UTF_8); input.hasNext(); ) {
      say("stop", worker.stop(Duration.ofMillis(input.nextInt())));
    }
  }

  private static void onCompleted(ClaimedTask task) {
    if (task.getPayload().toStringUtf8().contains("last")) {
      worker.stop(ChronoUnit.FOREVER.getDuration());
    }
  }

  private static String handle(Job job) throws InterruptedException {
    ClaimedTask task = job.task();
    String[] order = task.getPayload().toStringUtf8().replace("\"", "").split(" ", 2);
    say("start", task.getId(), job.isResumed());
    try {
      for (int leg = 0; leg < Integer.parseInt(order[1]) / LEG_MILLIS; leg++) {
        long at = System.currentTimeMillis(); // First, since a pause may come after the check.
        if (!order[0].equals("deaf")) {
          job.check();
        }
        say("move", task.getId(), task.getLock(), task.getToken(), at);
        Thread.sleep(LEG_MILLIS);
      }
      if (order[0].equals("sleep")) {
        job.sleep(LONGEST);
      }
    } catch (JobStoppedException stop) {
      say("stopped", task.getId(), stop.reason());
      stops.add(stop);
      throw order[0].equals("wrap") ? new CompletionException(stop) : stop;
    }
    if (order[0].equals("fail")) {
      throw new IllegalStateException("jammed \ud800" + "倉".repeat(5_000));
    } else if (order[0].equals("dead")) {
      throw GiveBackException.dead("no such bin");
    } else if (order[0].equals("later")) {
      throw GiveBackException.after(Duration.ofSeconds(600, 500_000), "busy");
    } else if (order[0].equals("foreign")) {
      throw stops.get(0);
    } else if (order[0].equals("quit")) {
      worker.stop(Duration.ZERO);
    } else if (order[0].equals("crash")) {
      Runtime.getRuntime().halt(9);
    }
    return '"' + (order[0].equals("huge") ? "x".repeat(300_000) : "done") + '"';
  }

  private static void say(Object... words) {
    System.out.println(
        Stream.of(words).map(String::valueOf).collect(joining(" ")).toLowerCase(Locale.ROOT));
  }
}
