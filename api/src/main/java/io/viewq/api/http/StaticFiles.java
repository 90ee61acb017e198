package io.viewq.api.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The dashboard and the OpenAPI file. They hold no data, and so need no token. */
final class StaticFiles {
  private static final Pattern PATH =
      Pattern.compile("(?:openapi|dashboard/[a-z-]+)[.](yaml|js|css|svg)");
  private static final Map<String, String> TYPES =
      Map.of(
          "js", "text/javascript",
          "css", "text/css",
          "svg", "image/svg+xml",
          "yaml", "application/yaml");

  /**
   * Only this node's scripts run, and they cannot turn a string into markup. No other site may
   * frame the page, or it could trick a supervisor into a click.
   */
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
          + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";

  private StaticFiles() {}

  static @Nullable Endpoint find(List<String> path) {
    if (path.isEmpty() || path.size() > 2) {
      return null;
    }
    String name = String.join("/", path);
    if (name.isEmpty()) {
      return file("dashboard/index.html", "text/html");
    }
    Matcher matcher = PATH.matcher(name);
    String type = matcher.matches() ? TYPES.get(matcher.group(1)) : null;
    return type == null ? null : file(name, type);
  }

  private static Endpoint file(String name, String type) {
    return Endpoint.withoutToken(
        (_, _) ->
            new HttpRoute.Pending(
                NodePages.inTime(CompletableFuture.completedFuture(name), _ -> read(name, type))));
  }

  private static Response read(String name, String type) {
    try (InputStream file = StaticFiles.class.getResourceAsStream("/web/" + name)) {
      return file == null
          ? Errors.notFound("There is no such file. The dashboard is at /.")
          : new Response(HttpResponseStatus.OK, "", file.readAllBytes())
              .with("Content-Type", type + "; charset=utf-8")
              .with("Content-Security-Policy", POLICY)
              .with("Cross-Origin-Opener-Policy", "same-origin")
              .with("X-Content-Type-Options", "nosniff");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
