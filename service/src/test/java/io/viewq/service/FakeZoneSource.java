package io.viewq.service;

import io.viewq.group.Checkpoint;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Changes;
import io.viewq.state.zones.SurrenderedCapacity;
import io.viewq.state.zones.SurrenderedQueue;
import io.viewq.state.zones.SurrenderedTask;
import io.viewq.state.zones.ZoneHandover;
import io.viewq.state.zones.ZoneSet;
import io.viewq.state.zones.ZoneSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** What a test has the map say of a group's zones. */
final class FakeZoneSource implements ZoneSource {
  final Map<String, ZoneHandover> reports = new HashMap<>();
  final List<Consumer<Changes>> forks = new ArrayList<>();
  final List<Integer> backups = new ArrayList<>();

  /** Each backup that was asked for, and each share that was reported, in their order. */
  final List<String> calls = new ArrayList<>();

  final List<SurrenderedTask> saved = new ArrayList<>();
  final List<SurrenderedCapacity> savedCapacities = new ArrayList<>();
  final List<SurrenderedQueue> savedSettings = new ArrayList<>();
  final List<SurrenderedTask> savedReplies = new ArrayList<>();
  final Set<String> keptByOthers = new HashSet<>();
  ZoneSet first = ZoneSet.ALL;
  ZoneSet wanted = ZoneSet.ALL;
  boolean isUp = true;
  long lastNumber;

  @Override
  public ZoneSet first() {
    return first;
  }

  @Override
  public ZoneSet wanted() {
    return wanted;
  }

  @Override
  public void reportKeptByOthers(String site, Set<String> zones) {
    keptByOthers.addAll(zones);
  }

  @Override
  public long ask() {
    return 1;
  }

  @Override
  public boolean isAnswered(long ticket) {
    return isUp;
  }

  @Override
  public void report(String site, ZoneHandover cession, long lastNumber) {
    reports.put(site, cession);
    this.lastNumber = lastNumber;
  }

  @Override
  public void fork(int child, Checkpoint at, Consumer<Changes> childRows) {
    forks.add(childRows);
  }

  @Override
  public void forkBackup(int child, Checkpoint at, Consumer<Changes> childRows) {
    backups.add(child);
    calls.add("forkBackup");
  }

  @Override
  public void saveCapacities(long position, Consumer<Consumer<SurrenderedCapacity>> capacities) {
    capacities.accept(savedCapacities::add);
  }

  @Override
  public void saveSettings(long position, Consumer<Consumer<SurrenderedQueue>> queues) {
    queues.accept(savedSettings::add);
  }

  @Override
  public void saveReplies(long position, Consumer<Consumer<SurrenderedTask>> replies) {
    replies.accept(savedReplies::add);
  }

  @Override
  public void saveTasks(long position, TaskState state, Consumer<Consumer<SurrenderedTask>> tasks) {
    tasks.accept(saved::add);
  }

  @Override
  public void owned(long position, ZoneSet zones) {
    calls.add("owned");
  }
}
