package io.viewq.state;

import io.viewq.rows.Changes;
import io.viewq.rows.Key;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.rows.Store;
import io.viewq.rows.Table;
import io.viewq.state.levels.LevelSource;
import io.viewq.state.levels.Program;
import io.viewq.state.tasks.LogVersion;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * The level whose formats a group's messages, rows and results have. Nodes hear of the cluster's
 * level at different times, so a group goes by its own, which rises at one position of its log.
 *
 * <p>The row and the entry keep their formats in all releases, so that a program that is too old
 * stops at them, before it could misread anything else.
 */
public final class GroupLevel {
  /** Its tag is clear of those of tasks and of sessions. A new group has no row. */
  private static final Key ROW = Key.tagged(0xFA).build();

  private final Program program;
  private LevelSource source = LevelSource.NONE;
  private int level = Program.FIRST_LEVEL;
  private int writtenLevel = level;
  private LogVersion logVersion = LogVersion.at(level);

  public GroupLevel(Program program) {
    this.program = program;
  }

  /** Call it before any other row is read. It throws if the program is too old for them. */
  public void load(Store store) {
    byte[] row = store.get(Table.ROWS, ROW.bytes());
    writtenLevel = row == null ? Program.FIRST_LEVEL : new RowReader(row).unsignedInt();
    set(writtenLevel, store.checkpoint().position());
  }

  /** Returns what writes the row of a group at that level. */
  static Consumer<Changes> rowOf(int level) {
    return changes ->
        changes.put(Table.ROWS, ROW.bytes(), new RowWriter().unsigned(level).finish());
  }

  public void setSource(LevelSource newSource, long position) {
    source = newSource;
    source.reached(position, level);
  }

  /** Returns the version in which to send. Whatever is sent now is ordered after the rise. */
  public LogVersion logVersion() {
    return logVersion;
  }

  /** A new group has none until it has logged the cluster's. */
  public boolean isLogged() {
    return level > Program.FIRST_LEVEL;
  }

  /** Whether this node has heard of a level that the group has yet to reach. */
  public boolean isBehind() {
    return source.wanted() > level;
  }

  /** Whether a write that is taken now will be sent in at least that version. */
  public boolean willSend(LogVersion version) {
    return logVersion.isAtLeast(version) || LogVersion.at(source.wanted()).isAtLeast(version);
  }

  /** Passes on the level to log, if the group has yet to reach it. */
  public void sendIfBehind(IntConsumer send) {
    if (isBehind()) {
      send.accept(source.wanted());
    }
  }

  Outcome apply(Ordered.Level message, long position) {
    raiseTo(message.level(), position);
    return Outcome.NONE;
  }

  void raiseTo(int least, long position) {
    set(Math.max(level, least), position);
  }

  void writeBack(Changes changes) {
    if (level != writtenLevel) {
      rowOf(level).accept(changes);
      writtenLevel = level;
    }
  }

  private void set(int newLevel, long position) {
    program.requireKnown(newLevel);
    level = newLevel;
    logVersion = LogVersion.at(level);
    source.reached(position, level);
  }
}
