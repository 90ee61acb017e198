package io.viewq.client.worker;

import io.viewq.client.Zone;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimedTask;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A worker's settings, as they were when it was built. */
final class Plan {
  final Zone zone;
  final String name;
  final Worker.Handler handler;
  final Claim claim;
  final int concurrency;
  final long heartbeatMillis;
  final int maxResumes;
  final @Nullable Path lockDirectory;
  final String serial;
  final Consumer<ClaimedTask> onCompleted;

  Plan(Worker.Builder builder) {
    zone = builder.zone;
    name = builder.name;
    handler = builder.handler;
    claim = builder.claim.build();
    concurrency = builder.concurrency;
    heartbeatMillis = builder.heartbeatMillis;
    maxResumes = builder.maxResumes;
    lockDirectory = builder.lockDirectory;
    serial = builder.serial;
    onCompleted = builder.onCompleted;
  }
}
