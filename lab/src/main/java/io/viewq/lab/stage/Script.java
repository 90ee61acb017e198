package io.viewq.lab.stage;

import java.io.IOException;

/** What happens to a cluster, and what is expected of it. */
public interface Script {
  void play(Stage stage) throws IOException, InterruptedException;
}
