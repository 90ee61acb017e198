package io.viewq.lab.stage;

import io.viewq.admin.local.LocalCluster;
import io.viewq.lab.cluster.MemoryDisks;
import io.viewq.lab.cluster.PrivateNetwork;
import java.io.IOException;

/** What happens to a cluster, and what is expected of it. */
public interface Script {
  /** Sets up what a cluster of two sites must find when it first starts. */
  default void prepare(LocalCluster cluster, PrivateNetwork network, MemoryDisks disks)
      throws IOException, InterruptedException {}

  void play(Stage stage) throws IOException, InterruptedException;
}
