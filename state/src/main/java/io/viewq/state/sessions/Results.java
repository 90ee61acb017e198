package io.viewq.state.sessions;

import com.google.protobuf.ByteString;
import io.viewq.rows.Changes;
import io.viewq.rows.RowCache;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Remembers decisions by session and SEQ, for the retry window.
 *
 * <p>A decision that raises its session's highest SEQ joins the session's {@link Chain}, and costs
 * no row. A <em>straggler</em>, decided after a higher SEQ, would spoil the chain's order, and gets
 * a row in an index instead.
 *
 * <p>The floor is not stored, so nothing has to happen when a result expires. A straggler expires
 * no sooner than the higher SEQ that overtook it, so the floor is always the SEQ of the chain's
 * newest expired result, and a search runs into it if and only if it seeks a SEQ at or below it.
 */
final class Results {
  private final RetryWindow window;
  private final ResultLog log;
  private final RecentIndex stragglers;

  /** Empty between calls. It never has to take more than about a block. */
  private final RowWriter out = new RowWriter();

  Results(RetryWindow window, ResultLog log, RowCache cache) {
    this.window = window;
    this.log = log;
    this.stragglers = new RecentIndex(KeyTags.STRAGGLER, window, cache);
  }

  /** Returns the remembered decision, or that the SEQ has expired, or null if it is still free. */
  @Nullable OperationVerdict find(Session session, long seq, long nowMillis) {
    if (seq > session.highestSeq()) {
      return null;
    }
    // Stragglers come first, as one that is still in its window may lie below the floor.
    RecentIndex.Entry straggler =
        seq <= session.highestStraggler ? stragglers.get(name(session, seq), nowMillis) : null;
    return straggler != null
        ? read(new ChainLink(seq, straggler.millis(), straggler.value())).verdict()
        : search(session.chain, seq, nowMillis);
  }

  /** Remembers a free SEQ's result, or that it was aborted if there is none. */
  void add(
      Session session, long seq, long fingerprint, @Nullable RowWriter result, long nowMillis) {
    Chain chain = session.chain;
    if (seq > session.highestSeq()) {
      chain.writeNextLinks(seq, nowMillis, out);
      chain.add(seq, nowMillis, append(fingerprint, result, nowMillis));
    } else {
      out.unsigned(0); // It has no links.
      long address = append(fingerprint, result, nowMillis);
      stragglers.put(name(session, seq), new RecentIndex.Entry(nowMillis, address));
      session.highestStraggler = Math.max(session.highestStraggler, seq);
    }
  }

  void writeBack(Changes changes, long lastMillis, long nowMillis) {
    log.writeBack(changes, lastMillis, nowMillis);
    stragglers.dropExpired(changes, lastMillis, nowMillis);
  }

  private @Nullable OperationVerdict search(Chain chain, long seq, long nowMillis) {
    ChainLink link = chain.oldestAtOrAbove(seq);
    while (link.seq() >= seq) {
      if (!window.covers(link.millis(), nowMillis)) {
        return OperationVerdict.Barred.OPERATION_EXPIRED;
      }
      Decision decision = read(link);
      if (link.seq() == seq) {
        return decision.verdict();
      }
      link = decision.furthestTowards(seq);
    }
    return null;
  }

  /**
   * Ends the record that has its links. A large reply is a record of its own. Every replica reads a
   * decision for each retry and each {@code resolve}, and a run of those would stall the group if
   * each read megabytes.
   */
  private long append(long fingerprint, @Nullable RowWriter result, long nowMillis) {
    if (result != null) {
      boolean isLarge = result.size() > ResultLog.BLOCK_BYTES;
      out.fixed(fingerprint).flag(isLarge);
      if (isLarge) {
        out.unsigned(log.append(result, nowMillis));
      } else {
        out.take(result);
      }
    }
    return log.append(out, nowMillis);
  }

  private Decision read(ChainLink at) {
    RowReader in = log.read(at.address(), at.millis());
    List<ChainLink> links = in.list(_ -> ChainLink.readBefore(at, in));
    return new Decision(
        links,
        in.hasMore()
            ? new OperationVerdict.Done(in.fixed(), readReply(in, at.millis()))
            : OperationVerdict.Barred.ABORTED);
  }

  private Supplier<ByteString> readReply(RowReader in, long millis) {
    if (in.flag()) {
      long address = in.unsigned();
      return () -> ByteString.copyFrom(log.read(address, millis).rest());
    }
    ByteString small = ByteString.copyFrom(in.rest());
    return () -> small;
  }

  private static RecentIndex.Name name(Session session, long seq) {
    String sessionName = session.name();
    return key -> key.text(sessionName).number(seq);
  }

  /** One record of the log. Its links are in the order of {@link Chain#writeNextLinks}. */
  private record Decision(List<ChainLink> links, OperationVerdict verdict) {
    /** Returns the oldest link that does not pass the SEQ, or else the one to the result before. */
    ChainLink furthestTowards(long seq) {
      for (ChainLink link : links.reversed()) {
        if (link.seq() >= seq) {
          return link;
        }
      }
      return links.getFirst();
    }
  }
}
