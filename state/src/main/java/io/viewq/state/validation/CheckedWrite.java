package io.viewq.state.validation;

import io.viewq.protocol.wire.QueueSet;
import io.viewq.protocol.wire.Write;
import io.viewq.state.tasks.UnusedIdsHint;
import java.util.List;

/**
 * What the check of a write found. Nothing changes it once {@link WriteCheck} has returned it. The
 * methods of {@link ValidRequest} with the same names describe its fields.
 */
final class CheckedWrite {
  /** For a request that is no write. */
  static final CheckedWrite NONE = new CheckedWrite(new byte[0]);

  final byte[] frame;
  LogDraft draft = LogDraft.EMPTY;

  /** The one that the frame has. */
  Requester requester = Requester.NONE;

  long id;
  String zone = "";
  String session = "";
  long seq;
  boolean isSessionless;
  long after;
  boolean afterApplied;
  int waitMillis;
  boolean withoutPayloads;
  QueueSet onlyFrom = QueueSet.getDefaultInstance();
  Write.CommandCase command = Write.CommandCase.COMMAND_NOT_SET;
  long fingerprint;
  boolean hasRepeatedNames;
  int taskCount;

  /** How many entries its tasks have in their {@code after} and {@code locks}. */
  int listedNames;

  /** How many of those are in {@code after}. */
  int links;

  String level3Field = "";
  List<UnusedIdsHint.Names> newTasks = List.of();
  List<String> claimQueues = List.of();
  int claimMax;
  String namedTask = "";
  boolean hasWhere;
  int longestText;

  CheckedWrite(byte[] frame) {
    this.frame = frame;
  }
}
