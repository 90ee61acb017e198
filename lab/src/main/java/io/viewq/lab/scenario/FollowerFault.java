package io.viewq.lab.scenario;

import io.viewq.admin.local.LocalNode;
import io.viewq.lab.cluster.SlowDisk;
import io.viewq.lab.measure.Figures.Waits;
import io.viewq.lab.measure.Sample;
import io.viewq.lab.stage.Gauge;
import io.viewq.lab.stage.Script;
import io.viewq.lab.stage.Stage;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Predicate;

/** A node that does not sequence the busiest group fails, which that group should not notice. */
enum FollowerFault implements Script {
  KILLED,
  SLOW_DISK;

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    Gauge slowdown = stage.gauge("the group's p99, times normal").atMost(1.5);
    stage.startFleet();
    Duration length = stage.setup().duration();
    int group = stage.groups().busiestFollowed();
    // The group's Java clients all talk to its sequencer, so none of them is on the follower.
    LocalNode follower = stage.groups().ownFollowersOf(group).getLast();
    Predicate<Sample> inGroup = sample -> sample.group() == group;
    stage.trials(
        trial -> {
          Waits normal = stage.waitsDuring(inGroup, () -> Thread.sleep(length));
          Waits faulty = stage.waitsDuring(inGroup, () -> harm(trial.harm(follower), length));
          stage.gauge("normal p99, ms").record(normal.p99Millis());
          stage.gauge("p99 during the fault, ms").record(faulty.p99Millis());
          slowdown.record(faulty.p99Millis() / normal.p99Millis());
        });
  }

  private void harm(LocalNode follower, Duration length) throws IOException, InterruptedException {
    switch (this) {
      case KILLED -> {
        follower.kill();
        Thread.sleep(length);
      }
      case SLOW_DISK -> {
        try (SlowDisk _ = new SlowDisk(follower)) {
          Thread.sleep(length);
        }
      }
    }
  }
}
