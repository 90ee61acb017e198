package io.viewq.fleet.check;

import io.viewq.fleet.link.Counts;

/** Numbers one queue's tasks, and counts them by state. */
final class QueueLedger {
  private final String idPrefix;
  private final NumberSet completedNumbers = new NumberSet();
  private long issued;
  private long held;
  private long completed;

  QueueLedger(String queue) {
    idPrefix = queue + "-";
  }

  String issueId() {
    return idPrefix + issued++;
  }

  boolean wasIssued(String id) {
    try {
      return id.startsWith(idPrefix) && Long.compareUnsigned(numberOf(id), issued) < 0;
    } catch (NumberFormatException _) {
      return false;
    }
  }

  boolean isCompleted(String id) {
    return completedNumbers.contains(numberOf(id));
  }

  void claimed() {
    held++;
  }

  void requeued() {
    held--;
  }

  void completed(String id) {
    held--;
    completed++;
    completedNumbers.add(numberOf(id));
  }

  Counts counts() {
    return new Counts(issued - held - completed, held, completed, 0);
  }

  private long numberOf(String id) {
    return Long.parseLong(id, idPrefix.length(), id.length(), 10);
  }
}
