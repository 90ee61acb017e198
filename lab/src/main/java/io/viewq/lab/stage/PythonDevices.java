package io.viewq.lab.stage;

import static java.util.stream.Collectors.joining;

import io.viewq.admin.ClusterException;
import io.viewq.admin.connect.Credentials;
import io.viewq.cluster.config.Address;
import io.viewq.lab.driver.Driver;
import io.viewq.lab.link.Operation.Verb;
import io.viewq.lab.measure.Recorder;
import io.viewq.lab.measure.Sample;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * A few devices in the busiest group, run by {@code acceptance/devices.py} beside the fleet. The
 * script checks its own answers, and ends at a wrong one.
 */
public final class PythonDevices implements Waiters, AutoCloseable {
  private static final String SCRIPT = "acceptance/devices.py";
  private static final int DEVICES = 10;

  private final String kind;
  private final int group;
  private final Process process;
  private final Recorder recorder = new Recorder();
  private final AtomicLongArray lastDueNanos = new AtomicLongArray(DEVICES);

  /** Takes one of the script's kinds of device. */
  public PythonDevices(Stage stage, String kind) throws IOException {
    Path launcher = Path.of(System.getProperty("viewq.launcher", "viewq"));
    Path script = launcher.resolveSibling(SCRIPT);
    if (!Files.exists(script)) {
      throw new ClusterException("it needs " + SCRIPT + ", so run the bench from the sources");
    }
    this.kind = kind;
    group = stage.groups().busiest();
    String zone = stage.groups().zoneIn(group);
    ProcessBuilder python =
        new ProcessBuilder("python3", script.toString(), kind, zone, Integer.toString(DEVICES));
    Credentials.Source admin = stage.credentials().source();
    Map<String, String> environment = python.environment();
    environment.put("PYTHONPATH", launcher.resolveSibling("python").toString());
    environment.put(
        "VIEWQ_NODES",
        stage.cluster().addresses().stream().map(Address::toString).collect(joining(",")));
    environment.put("VIEWQ_CA", Objects.toString(admin.authority(), ""));
    environment.put("VIEWQ_TOKEN", admin.token());
    process = python.redirectError(Redirect.INHERIT).start();
    Thread.ofPlatform().daemon().start(() -> process.inputReader().lines().forEach(this::note));
  }

  @Override
  public String label() {
    return kind + ": ";
  }

  @Override
  public Recorder recorder() {
    return recorder;
  }

  @Override
  public void awaitAnswers(long dueNanos) throws IOException, InterruptedException {
    Stage.await(
        "the answers of the " + kind + " devices",
        Driver.PATIENCE,
        () -> {
          if (!process.isAlive()) {
            throw new ClusterException("a " + kind + " device has failed, as it says above");
          }
          return IntStream.range(0, DEVICES).allMatch(i -> lastDueNanos.get(i) >= dueNanos);
        });
  }

  /** The script ends with its input. */
  @Override
  public void close() throws IOException {
    process.getOutputStream().close();
  }

  private void note(String line) {
    String[] words = line.split(" ", -1);
    int device = Integer.parseInt(words[0]);
    long dueNanos = Long.parseLong(words[2]);
    recorder.accept(
        new Sample(
            device,
            group,
            /* zoneHash= */ 0,
            Verb.valueOf(words[1]),
            /* empty= */ false,
            /* replayed= */ false,
            dueNanos,
            Long.parseLong(words[3])));
    lastDueNanos.set(device, dueNanos);
  }
}
