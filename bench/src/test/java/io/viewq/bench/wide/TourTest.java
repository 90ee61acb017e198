package io.viewq.bench.wide;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.admin.local.Launcher;
import io.viewq.admin.local.LocalCluster;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.Reply;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TourTest {
  private static final double SCALE = 0.001;

  private static Site site;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    site = Site.start(Launcher.current().shortLived(), directory, new LocalCluster.Shape(1, 4));
  }

  @AfterAll
  static void stop() {
    site.close();
  }

  @Test
  void everyShapeCanBeToured() throws Exception {
    for (Shape shape : Shape.values()) {
      Plot plot = new Plot(site.client().zone(shape.name()), SCALE);
      Shape.Encore encore = shape.build(plot);
      Timings timings = new Timings();
      for (Door.Kind kind : List.of(Door.Kind.JAVA, Door.Kind.HTTP)) {
        new Tour(plot, shape, Door.of(kind, site), timings).run();
      }
      encore.play(timings);
      assertThat(timings.verbs()).contains("enqueue", "claim", "complete", "wake");
    }
  }

  @Test
  void aClaimThatLosesItsTaskEndsTheTour() {
    Door honest = Door.of(Door.Kind.JAVA, site);
    Door lossy =
        request -> {
          Reply reply = honest.call(request);
          return reply.hasClaims()
              ? reply.toBuilder().setClaims(Claims.getDefaultInstance()).build()
              : reply;
        };
    Tour tour =
        new Tour(new Plot(site.client().zone("lossy"), SCALE), Shape.ALONE, lossy, new Timings());
    assertThatThrownBy(tour::run).isInstanceOf(WrongAnswer.class).hasMessageStartingWith("claim ");
  }
}
