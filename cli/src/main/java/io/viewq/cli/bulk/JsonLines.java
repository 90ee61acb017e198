package io.viewq.cli.bulk;

import static io.viewq.dispatch.validation.InvalidRequestException.invalid;

import com.google.protobuf.ByteString;
import io.viewq.dispatch.validation.InvalidRequestException;
import io.viewq.protocol.wire.NewTask;
import io.viewq.server.api.http.TaskLine;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One JSON value on each line: a task, or only its payload. */
final class JsonLines implements Source {
  private final BufferedReader text;
  private final Destination defaults;
  private final boolean onlyPayloads;
  private long line;

  JsonLines(BufferedReader text, Destination defaults, boolean onlyPayloads) {
    this.text = text;
    this.defaults = defaults;
    this.onlyPayloads = onlyPayloads;
  }

  @Override
  public @Nullable Unparsed next() throws IOException {
    for (String json = text.readLine(); json != null; json = text.readLine()) {
      line++;
      if (!json.isBlank()) {
        return new Unparsed(line, List.of(json.strip()));
      }
    }
    return null;
  }

  @Override
  public Parsed parse(List<String> cells) throws InvalidRequestException {
    String json = cells.getFirst();
    if (json.equals("[")) {
      throw invalid("It opens a JSON array. Give each task one line, as `jq -c '.[]'` does.");
    }
    if (onlyPayloads) {
      return new Parsed(
          defaults, NewTask.newBuilder().setPayload(ByteString.copyFromUtf8(json)).build());
    }
    TaskLine given = TaskLine.read(json);
    return new Parsed(defaults.unlessGiven(given.zone(), given.queue()), given.task().build());
  }
}
