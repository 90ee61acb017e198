import io.viewq.client.Session;
import io.viewq.client.ViewqClient;
import io.viewq.client.Zone;
import io.viewq.protocol.wire.ClaimedTask;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** What the examples in docs/java-client.md take for granted. Each runs in a subclass. */
abstract class DocsFixture {
  static final class Database {
    private String saved = "";

    void save(String text) {
      saved = text;
    }

    String load() {
      return saved;
    }
  }

  /** Ends an example that would go on for ever. */
  private static final class ShiftOver extends RuntimeException {}

  final List<String> nodes = List.of(System.getenv("VIEWQ_NODES").split(","));
  final String token = "unused";
  final String order = "{}";
  final Database database = new Database();
  final InputStream caPem = Files.newInputStream(Path.of("ca.pem"));
  final Zone zone = ViewqClient.builder(nodes).build().zone("wh07-freezer");
  final Session session = zone.openSession().run();
  final ClaimedTask task;
  private int picks;

  DocsFixture() throws IOException {
    for (int i = 0; i < 3; i++) {
      session.enqueue("pick", order).run();
    }
    task = session.claim("pick").run().get(0);
  }

  abstract void example() throws Exception;

  void pick(String payload) {
    if (++picks == 2) {
      throw new ShiftOver();
    }
  }

  void check() throws Exception {
    try {
      example();
    } catch (ShiftOver _) {
      // It has completed a task and claimed another.
    }
    System.out.println("ran");
  }
}
