package io.viewq.lab.history;

import io.viewq.admin.ClusterException;
import io.viewq.lab.history.Entry.Blackout;
import io.viewq.lab.history.Entry.Exchange;
import io.viewq.lab.history.Entry.Fault;
import io.viewq.lab.history.Entry.FeedsRead;
import io.viewq.lab.history.Entry.Regrouped;
import io.viewq.lab.history.Entry.Replica;
import io.viewq.lab.history.Entry.Settled;
import io.viewq.lab.history.Entry.Setup;
import io.viewq.lab.history.Entry.Trouble;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads a record, one group at a time, so that only the largest group has to fit in memory.
 *
 * <p>The file is {@link #FORMAT} and then frames: a tag, a length and a body. An exchange's tag is
 * its group. Other entries are JSON, and their tags count down from -1 through {@link #NOTES}.
 */
public final class History {
  /** "VWQHIST" and the version. */
  static final long FORMAT = 0x5657_5148_4953_5402L;

  static final int BUFFER_BYTES = 1 << 20;
  static final JsonMapper JSON = new JsonMapper();
  static final List<Class<? extends Entry>> NOTES =
      List.of(
          Setup.class,
          Fault.class,
          Blackout.class,
          Trouble.class,
          Settled.class,
          Replica.class,
          FeedsRead.class,
          Regrouped.class);
  private static final int MAX_FRAME_BYTES = 16 << 20;

  private final Path file;
  private final List<Entry> notes = new ArrayList<>();
  private final SortedSet<Integer> groups = new TreeSet<>();

  public History(Path file) throws IOException {
    this.file = file;
    scan(
        (tag, length, in) -> {
          if (tag < 0) {
            notes.add(JSON.readValue(in.readNBytes(length), NOTES.get(-1 - tag)));
          } else {
            groups.add(tag);
            in.skipNBytes(length);
          }
        });
    if (notes(Setup.class).isEmpty()) {
      throw damaged();
    }
  }

  public Setup setup() {
    return notes(Setup.class).getFirst();
  }

  /** Returns the entries of any type but {@link Exchange}, in the order of recording. */
  public <T extends Entry> List<T> notes(Class<T> type) {
    return notes.stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** Returns the groups that have exchanges. */
  public SortedSet<Integer> groups() {
    return Collections.unmodifiableSortedSet(groups);
  }

  /** Returns a group's exchanges in the order of sending. */
  public List<Exchange> exchanges(int group) throws IOException {
    List<Exchange> exchanges = new ArrayList<>();
    scan(
        (tag, length, in) -> {
          if (tag == group) {
            exchanges.add(decode(in.readNBytes(length)));
          } else {
            in.skipNBytes(length);
          }
        });
    exchanges.sort(Comparator.comparingLong(Exchange::sentNanos));
    return exchanges;
  }

  static byte[] encode(Exchange exchange) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream out = new DataOutputStream(bytes);
    out.writeInt(exchange.node());
    out.writeLong(exchange.sentNanos());
    out.writeLong(exchange.receivedNanos());
    exchange.request().writeDelimitedTo(out);
    exchange.reply().writeTo(out);
    return bytes.toByteArray();
  }

  private static Exchange decode(byte[] body) throws IOException {
    DataInputStream in = new DataInputStream(new ByteArrayInputStream(body));
    return new Exchange(
        in.readInt(),
        in.readLong(),
        in.readLong(),
        Request.parseDelimitedFrom(in),
        Reply.parseFrom(in.readAllBytes()));
  }

  private interface FrameReader {
    void read(int tag, int length, DataInputStream in) throws IOException;
  }

  private void scan(FrameReader reader) throws IOException {
    try (DataInputStream in =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES))) {
      if (in.readLong() != FORMAT) {
        throw damaged();
      }
      for (long left = Files.size(file) - Long.BYTES; left > 0; ) {
        int tag = in.readInt();
        int length = in.readInt();
        if (tag < -NOTES.size() || length < 0 || length > MAX_FRAME_BYTES) {
          throw damaged();
        }
        reader.read(tag, length, in);
        left -= 2L * Integer.BYTES + length;
      }
    } catch (EOFException | JacksonException _) {
      throw damaged();
    }
  }

  private ClusterException damaged() {
    return new ClusterException(file + " is not a whole record of this version of 'viewq faults'");
  }
}
