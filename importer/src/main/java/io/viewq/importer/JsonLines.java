package io.viewq.importer;

import static io.viewq.state.validation.InvalidRequestException.invalid;

import com.google.protobuf.ByteString;
import io.viewq.api.http.TaskLine;
import io.viewq.protocol.wire.NewTask;
import io.viewq.state.validation.InvalidRequestException;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One JSON value on each line: a task, or only its payload. */
public final class JsonLines implements Source {
  private final BufferedReader text;
  private final boolean onlyPayloads;
  private final LockCells lockCells;
  private final PassedOver passedOver = new PassedOver();
  private long line;

  public JsonLines(BufferedReader text, boolean onlyPayloads, Values values) {
    this.lockCells = new LockCells(values);
    this.text = text;
    this.onlyPayloads = onlyPayloads;
  }

  @Override
  public @Nullable Unparsed next() throws IOException {
    for (String json = text.readLine(); json != null; json = text.readLine()) {
      line++;
      if (!json.isBlank()) {
        return new Unparsed(line, List.of(json.strip()));
      }
      passedOver.add(PassedOver.Kind.BLANK, line, 1);
    }
    return null;
  }

  @Override
  public List<String> notes() {
    return passedOver.notes();
  }

  @Override
  public Parsed parse(List<String> cells) throws InvalidRequestException {
    String json = cells.getFirst();
    if (onlyPayloads && !json.equals("[")) {
      NewTask.Builder task = NewTask.newBuilder().setPayload(ByteString.copyFromUtf8(json));
      return new Parsed(null, null, task, null, null);
    }
    if (json.startsWith("[")) {
      throw invalid("It opens a JSON array. Give each task one line, as `jq -c '.[]'` does.");
    }
    if (!json.startsWith("{")) {
      throw invalid(
          "It is not a JSON object. Remove it, or give --format csv or --format payloads.");
    }
    TaskLine given = TaskLine.read(json);
    if (given.task().hasLock() && !given.isLiteral()) {
      lockCells.checkInJsonLine(given.task().getLock());
    }
    return new Parsed(
        given.zone(),
        given.queue(),
        given.task(),
        given.priority(),
        given.delayMs(),
        given.isLiteral());
  }
}
