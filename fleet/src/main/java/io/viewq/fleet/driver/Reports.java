package io.viewq.fleet.driver;

import io.viewq.fleet.link.Operation.Verb;
import io.viewq.fleet.load.Verdict;
import io.viewq.fleet.measure.Sample;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.databind.json.JsonMapper;

/** What a driver writes to its parent: that it has begun, each answer, and last a verdict. */
final class Reports {
  static final JsonMapper JSON = new JsonMapper();

  private static final int NO_MORE_ANSWERS = -1;
  private static final List<Verb> VERBS = List.of(Verb.values());

  record Answered(int device, Sample sample) {}

  private Reports() {}

  /** Says that the sessions are open and the backlog is enqueued. */
  static void begin(DataOutputStream out) throws IOException {
    out.writeBoolean(true);
    out.flush();
  }

  static void awaitBeginning(DataInputStream in) throws IOException {
    var _ = in.readBoolean();
  }

  static void write(DataOutputStream out, Answered answered) throws IOException {
    Sample sample = answered.sample();
    out.writeInt(answered.device());
    out.writeInt(sample.group());
    out.writeByte(VERBS.indexOf(sample.verb()));
    out.writeLong(sample.dueNanos());
    out.writeLong(sample.answeredNanos());
  }

  static void end(DataOutputStream out, Verdict verdict) throws IOException {
    out.writeInt(NO_MORE_ANSWERS);
    out.write(JSON.writeValueAsBytes(verdict));
    out.close();
  }

  /** Reads to the end of the stream. */
  static Verdict read(DataInputStream in, Consumer<Answered> observer) throws IOException {
    for (int device = in.readInt(); device != NO_MORE_ANSWERS; device = in.readInt()) {
      Sample sample =
          new Sample(in.readInt(), VERBS.get(in.readByte()), in.readLong(), in.readLong());
      observer.accept(new Answered(device, sample));
    }
    return JSON.readValue(in.readAllBytes(), Verdict.class);
  }
}
