package io.viewq.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.viewq.group.Application;
import io.viewq.group.Checkpoint;
import io.viewq.group.DeliveryGate;
import io.viewq.group.Group;
import io.viewq.group.GroupConfig;
import io.viewq.group.copy.Copy;
import io.viewq.group.local.Environment;
import io.viewq.group.replica.Replica;
import io.viewq.node.host.HostedCopy;
import io.viewq.node.host.ReplicaTap;
import io.viewq.service.ApplyFailure;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.Began;
import io.viewq.simulator.observe.Observation.HasLevel;
import io.viewq.simulator.observe.Observation.Owns;
import io.viewq.simulator.observe.ReplicaId;
import io.viewq.state.zones.ZoneSet;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

/** The replicas that a process's host runs, as it starts and stops them. */
final class ObservedReplicas implements ReplicaTap {
  private final SimulatedProcess process;
  private static final int SAMPLE_MILLIS = 100;
  private final Map<Integer, ObservedReplica> running = new TreeMap<>();

  /** The standbys' copies, including those that are being deleted, with their last claims. */
  private final Map<Integer, OptionalLong> copies = new TreeMap<>();

  private boolean isSampling;

  ObservedReplicas(SimulatedProcess process) {
    this.process = process;
  }

  Optional<ObservedReplica> of(int group) {
    return Optional.ofNullable(running.get(group));
  }

  @Override
  public Replica start(
      int group,
      GroupConfig config,
      Environment environment,
      Application application,
      Checkpoint saved) {
    ObservedReplica started =
        new ObservedReplica(process, group, config, environment, application, saved);
    running.put(group, started);
    copies.remove(group);
    return started.replica();
  }

  @Override
  public Group inputOf(int group, Replica replica) {
    return requireNonNull(running.get(group));
  }

  @Override
  public void evicted(int group) {
    requireNonNull(running.remove(group)).evicted();
  }

  @Override
  public Application applicationOfCopy(int group, Application application, Checkpoint saved) {
    copies.put(group, OptionalLong.empty());
    if (!isSampling) {
      isSampling = true;
      process.ordering.every(SAMPLE_MILLIS, this::sampleCopies);
    }
    return new ObservedCopy(process, group, application, saved);
  }

  @Override
  public DeliveryGate before(DeliveryGate gate) {
    return labelled -> gate.obstacleTo(labelled.stream().map(Labels::strip).toList());
  }

  /** What a copy starts with has come by a wall clock, which may have jumped, and is not judged. */
  private void sampleCopies() {
    for (Map.Entry<Integer, OptionalLong> last : copies.entrySet()) {
      HostedCopy hosted = process.host.copies().copy(last.getKey());
      if (hosted != null) {
        Copy copy = hosted.copy();
        long completeAtMillis = copy.completeAtMillis().orElse(Long.MIN_VALUE);
        if (copy.isFaulty() || last.getValue().orElse(completeAtMillis) != completeAtMillis) {
          ReplicaId id = new ReplicaId(process.node.id(), last.getKey());
          process.node.world.report(
              new Observation.CopyClaims(
                  id, copy.end().index(), copy.lagMillis(), copy.isFaulty()));
        }
        last.setValue(OptionalLong.of(completeAtMillis));
      }
    }
  }

  @Override
  public void copyStopped(int group) {
    process.node.world.report(new Observation.CopyStopped(new ReplicaId(process.node.id(), group)));
  }

  /** Whether the group's store and journal were last a copy's, and not a replica's. */
  boolean isCopy(int group) {
    return copies.containsKey(group);
  }

  /** Unless a story expects it, this ends the run, even if the group could go on. */
  @Override
  public void failed(int group, ApplyFailure failure) {
    if (!process.node.mayFailToApply) {
      throw failure.thrown() instanceof RuntimeException thrown
          ? thrown
          : new IllegalStateException(failure.thrown());
    }
    process.failedToApply();
  }

  @Override
  public void owns(int group, long position, ZoneSet zones) {
    process.node.world.report(new Owns(new ReplicaId(process.node.id(), group), position, zones));
  }

  @Override
  public void hasLevel(int group, long position, int level) {
    ReplicaId replica = new ReplicaId(process.node.id(), group);
    process.node.world.report(
        new HasLevel(replica, position, level, process.program.highestLevel()));
  }

  @Override
  public void began(String session, long seq, long position) {
    process.node.world.report(new Began(session, seq, position));
  }

  void stop() {
    running.values().forEach(ObservedReplica::stopped);
    copies.keySet().forEach(this::copyStopped);
  }
}
