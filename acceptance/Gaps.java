import io.viewq.client.Session;
import io.viewq.client.Trust;
import io.viewq.client.ViewqClient;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** The Java devices of gaps.py. It prints a device's number for each answer. */
final class Gaps {
  private static final Duration PAUSE = Duration.ofMillis(20);

  public static void main(String[] settings) throws IOException {
    for (int number = 0; number < Integer.parseInt(settings[3]); number++) {
      try (InputStream ca = Files.newInputStream(Path.of(settings[1]))) {
        List<String> nodes = List.of(settings[0].split(","));
        ViewqClient client =
            ViewqClient.builder(nodes).tls(Trust.only(ca)).token(settings[2]).build();
        int device = number;
        Thread.ofPlatform().daemon().start(() -> work(client, device));
      }
    }
    IO.readln();
  }

  private static void work(ViewqClient client, int number) {
    Session session = client.zone("gaps").openSession().run();
    IO.println(number);
    Duration wait = Duration.ofMinutes(number % 2);
    while (true) {
      if (!session.claim(wait, "q" + number).run().isEmpty() || wait.isZero()) {
        IO.println(number);
      }
      LockSupport.parkNanos(PAUSE.toNanos());
    }
  }
}
