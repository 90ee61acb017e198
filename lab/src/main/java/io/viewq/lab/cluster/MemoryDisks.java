package io.viewq.lab.cluster;

import static io.viewq.lab.cluster.Programs.run;

import io.viewq.admin.local.LocalNode;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives nodes disks of their own, in memory, which can be made to run full. It needs the namespaces
 * of {@link PrivateNetwork#UNSHARE}.
 */
public final class MemoryDisks implements AutoCloseable {
  private static final long BYTES = 16L << 30;

  /** Less than a node keeps in reserve, and enough for it to go on logging for a while. */
  private static final long LEFT_WHEN_FULL_BYTES = 256L << 20;

  private final List<LocalNode> nodes = new ArrayList<>();

  /** Takes a node that has never run. */
  public void add(LocalNode node) throws IOException, InterruptedException {
    run("mount", "--mkdir", "-t", "tmpfs", "-o", "size=" + BYTES, "tmpfs", node.data().toString());
    nodes.add(node);
  }

  public static void setFull(List<LocalNode> nodes, boolean isFull)
      throws IOException, InterruptedException {
    for (Path mount : nodes.stream().map(LocalNode::data).toList()) {
      FileStore disk = Files.getFileStore(mount);
      long usedBytes = disk.getTotalSpace() - disk.getUnallocatedSpace();
      long bytes = isFull ? usedBytes + LEFT_WHEN_FULL_BYTES : BYTES;
      run("mount", "-o", "remount,size=" + bytes, "tmpfs", mount.toString());
    }
  }

  /** It stops their nodes first, which would go on in the directories beneath. */
  @Override
  public void close() throws IOException {
    try {
      for (LocalNode node : nodes) {
        if (node.isRunning()) {
          node.kill();
        }
        run("umount", "--lazy", node.data().toString());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
