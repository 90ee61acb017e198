package io.viewq.lab.driver;

import io.viewq.lab.link.Operation.Verb;
import io.viewq.lab.load.Verdict;
import io.viewq.lab.measure.Loading;
import io.viewq.lab.measure.Sample;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.databind.json.JsonMapper;

/** What a driver writes to its parent: that it is connected, its loading, answers, a verdict. */
final class Reports {
  static final JsonMapper JSON = new JsonMapper();

  private static final int NO_MORE_ANSWERS = -1;
  private static final List<Verb> VERBS = List.of(Verb.values());

  private Reports() {}

  static void connected(DataOutputStream out) throws IOException {
    out.writeBoolean(true);
    out.flush();
  }

  static void awaitConnected(DataInputStream in) throws IOException {
    var _ = in.readBoolean();
  }

  static void loaded(DataOutputStream out, Loading loading) throws IOException {
    out.writeUTF(JSON.writeValueAsString(loading));
    out.flush();
  }

  static Loading awaitLoaded(DataInputStream in) throws IOException {
    return JSON.readValue(in.readUTF(), Loading.class);
  }

  static void write(DataOutputStream out, Sample sample) throws IOException {
    out.writeInt(sample.device());
    out.writeInt(sample.group());
    out.writeInt(sample.zoneHash());
    out.writeByte(VERBS.indexOf(sample.verb()));
    out.writeBoolean(sample.empty());
    out.writeBoolean(sample.replayed());
    out.writeLong(sample.dueNanos());
    out.writeLong(sample.answeredNanos());
  }

  static void end(DataOutputStream out, Verdict verdict) throws IOException {
    out.writeInt(NO_MORE_ANSWERS);
    out.write(JSON.writeValueAsBytes(verdict));
    out.close();
  }

  /** Reads to the end of the stream. */
  static Verdict read(DataInputStream in, Consumer<Sample> observer) throws IOException {
    for (int device = in.readInt(); device != NO_MORE_ANSWERS; device = in.readInt()) {
      observer.accept(
          new Sample(
              device,
              in.readInt(),
              in.readInt(),
              VERBS.get(in.readByte()),
              in.readBoolean(),
              in.readBoolean(),
              in.readLong(),
              in.readLong()));
    }
    return JSON.readValue(in.readAllBytes(), Verdict.class);
  }
}
