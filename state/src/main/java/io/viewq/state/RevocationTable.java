package io.viewq.state;

import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Search;
import io.viewq.rows.Changes;
import io.viewq.rows.Key;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.rows.Store;
import io.viewq.rows.Table;
import io.viewq.state.access.RevokedTokens;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A group's own copy of the revocations. Being in its log, a revocation outlasts all that a task
 * does, and holds on a replica whose node has not heard of it.
 *
 * <p>A group that is new, upgraded or recovered may lack some. So the copy counts as complete only
 * in the era in which the directory's whole list was added to it.
 */
public final class RevocationTable {
  /** That of a change that need not make the copy complete. */
  public static final long NO_ERA = -1;

  /** It is clear of those of tasks and of sessions. */
  static final int TAG = 0xF0;

  private static final Key ROW = Key.tagged(TAG).build();

  private RevokedTokens revoked = RevokedTokens.NONE;
  private long completeEra = NO_ERA;
  private boolean isWritten = true;

  RevocationTable(Store store) {
    byte[] row = store.get(Table.ROWS, ROW.bytes());
    if (row != null) {
      RowReader in = new RowReader(row);
      completeEra = in.signed();
      revoked = RevokedTokens.read(in);
    }
  }

  public RevokedTokens all() {
    return revoked;
  }

  /** Takes the node's object if that has the same, so that its groups need no heap for copies. */
  public void share(RevokedTokens ofNode) {
    revoked = revoked.isSameAs(ofNode) ? ofNode : revoked;
  }

  /** Whether it is a node's own request for {@link #listFor}. A client's has a token. */
  static boolean asksForList(Request read) {
    return read.getSearch().hasKnownRevocations() && !read.hasBearer();
  }

  Reply listFor(Search search) {
    Found.Builder found = Found.newBuilder();
    if (revoked.sum() != search.getKnownRevocations()) {
      revoked.listIn(found);
    }
    return Reply.newBuilder().setFound(found).build();
  }

  boolean isCompleteIn(long era) {
    return completeEra == era;
  }

  /** Returns why a request with that token, if it has one, may do nothing. */
  @Nullable Reply refusalOf(@Nullable Bearer bearer, long era) {
    return bearer == null ? null : refusalOfBearer(revoked.includes(bearer), era);
  }

  @Nullable Reply refusalOf(LoggedWrite write, long era) {
    return write.hasBearer() ? refusalOfBearer(write.isAmong(revoked), era) : null;
  }

  private @Nullable Reply refusalOfBearer(boolean isRevoked, long era) {
    if (isRevoked) {
      return Refusals.REVOKED;
    }
    return isCompleteIn(era) ? null : Refusals.REVOCATIONS_UNKNOWN;
  }

  /** The same for a read, which may also be a node's way to ask if revocations have arrived. */
  @Nullable Reply refusalOf(Request read, long era) {
    List<Long> awaited = read.getSearch().getRevokedTokensList();
    return awaited.isEmpty() || awaited.stream().allMatch(revoked::hasToken)
        ? refusalOf(bearerOf(read), era)
        : Refusals.REVOCATIONS_UNKNOWN;
  }

  static @Nullable Bearer bearerOf(Request request) {
    return request.hasBearer() ? request.getBearer() : null;
  }

  /** Returns what a sequencer must log so that this covers what its node knows. */
  public RevokedTokens changeTo(RevokedTokens known) {
    return revoked.changeTo(known);
  }

  Outcome apply(Ordered.Revocations message) {
    revoked = revoked.apply(message.change());
    completeEra = message.completesEra() == NO_ERA ? completeEra : message.completesEra();
    isWritten = false;
    return Outcome.NONE;
  }

  void writeBack(Changes changes) {
    if (!isWritten) {
      write(revoked, completeEra, changes);
      isWritten = true;
    }
  }

  static void write(RevokedTokens revoked, long completeEra, Changes changes) {
    RowWriter out = revoked.write(new RowWriter().signed(completeEra));
    changes.put(Table.ROWS, ROW.bytes(), out.finish());
  }
}
