package io.viewq.api.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.viewq.api.backend.Backend;
import io.viewq.state.validation.InvalidRequestException;
import java.util.concurrent.CompletableFuture;

/** Hands out the start of a file that lists what a recovery has left out. */
record LeftOutPage(Backend backend) {
  private static final int PATIENCE_SECONDS = 10;

  private static final class Asked {
    String file = "";
  }

  private static final Shape<Asked> BODY =
      Shape.<Asked>empty().required("file", (asked, json) -> asked.file = json.string());

  static String fileIn(byte[] body) throws InvalidRequestException {
    return JsonBody.read(body, BODY, new Asked()).file;
  }

  CompletableFuture<Response> read(String file) {
    return backend
        .administration()
        .leftOutEvents(file)
        .thenApply(
            start ->
                Response.ok(
                    json -> json.strings("lines", start.lines()).put("whole", start.isWhole())))
        .orTimeout(PATIENCE_SECONDS, SECONDS)
        .exceptionally(_ -> Errors.notReady("It cannot read such a file in set-aside/."));
  }
}
