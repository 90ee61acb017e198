package io.viewq.lab.cluster;

import static io.viewq.admin.CommandException.usage;
import static io.viewq.lab.cluster.Programs.run;

import io.viewq.admin.ClusterException;
import io.viewq.admin.local.Launcher;
import io.viewq.admin.local.LocalCluster;
import io.viewq.admin.local.LocalNode;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Cores that only a returning node uses. A JVM that starts takes many, to compile and to catch up,
 * and on a server of its own it would not take them from the nodes that serve meanwhile.
 */
public final class SpareCores {
  private static final int HEX = 16;

  /** A thread that ends while the others are moved makes {@code taskset} fail. */
  private static final int MOVE_TRIES = 3;

  private final BigInteger shared;
  private final BigInteger spare;
  private final List<LocalNode> guests = new ArrayList<>();

  private SpareCores(BigInteger shared, BigInteger spare) {
    this.shared = shared;
    this.spare = spare;
  }

  /** Keeps this process, and all that it starts from now on, off that many of its cores. */
  public static SpareCores reserve(int count) throws IOException, InterruptedException {
    if (count == 0) {
      return new SpareCores(BigInteger.ZERO, BigInteger.ZERO);
    }
    long pid = ProcessHandle.current().pid();
    String said = run("taskset", "-p", Long.toString(pid)).strip();
    BigInteger allowed = new BigInteger(said.substring(said.lastIndexOf(' ') + 1), HEX);
    if (count < 0 || count >= allowed.bitCount()) {
      throw usage("--spare-cores must be from 0 to " + (allowed.bitCount() - 1));
    }
    BigInteger shared = allowed;
    for (int i = 0; i < count; i++) {
      shared = shared.clearBit(shared.bitLength() - 1);
    }
    move(pid, shared);
    return new SpareCores(shared, allowed.andNot(shared));
  }

  /**
   * Starts the stopped nodes on the spare cores, if there are any, and waits until all are ready.
   */
  public void restart(LocalCluster cluster) throws IOException, InterruptedException {
    List<LocalNode> stopped = cluster.ownNodes().stream().filter(it -> !it.isRunning()).toList();
    if (spare.signum() > 0 && !stopped.isEmpty()) {
      vacate();
      for (LocalNode node : stopped) {
        Launcher usual = node.launcher();
        node.install(onSpareCores(usual));
        node.start();
        node.install(usual);
        guests.add(node);
      }
    }
    cluster.start();
  }

  /** Moves the nodes that have returned to the others' cores, where each was at first. */
  public void vacate() throws IOException, InterruptedException {
    for (LocalNode node : guests) {
      if (node.isRunning()) {
        move(node.pid(), shared);
      }
    }
    guests.clear();
  }

  /** The JVM must make as many threads as the other nodes have. */
  private Launcher onSpareCores(Launcher usual) {
    Stream<String> taskset = Stream.of("taskset", spare.toString(HEX));
    return new Launcher(
            Stream.concat(taskset, usual.command().stream()).toList(), usual.environment())
        .withJavaOptions("-XX:ActiveProcessorCount=" + shared.bitCount());
  }

  private static void move(long pid, BigInteger cores) throws IOException, InterruptedException {
    for (int tries = 1; ; tries++) {
      try {
        run("taskset", "--all-tasks", "-p", cores.toString(HEX), Long.toString(pid));
        return;
      } catch (ClusterException e) {
        if (tries == MOVE_TRIES) {
          throw e;
        }
      }
    }
  }
}
