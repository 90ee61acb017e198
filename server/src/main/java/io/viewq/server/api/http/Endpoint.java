package io.viewq.server.api.http;

import io.netty.handler.codec.http.HttpMethod;
import io.viewq.dispatch.validation.InvalidRequestException;
import org.jspecify.annotations.Nullable;

/**
 * What one path leads to. It takes one method, and HEAD along with GET.
 *
 * @param post for a read that also takes its parameters as the body of a POST
 */
record Endpoint(HttpMethod method, Handler handler, @Nullable Handler post) {
  Endpoint(HttpMethod method, Handler handler) {
    this(method, handler, null);
  }

  interface Handler {
    Route handle(Received received, Target target) throws InvalidRequestException;
  }

  Route route(Received received, Target target) throws InvalidRequestException {
    HttpMethod asked = received.head().method();
    boolean reads = method.equals(HttpMethod.GET);
    if (asked.equals(method) || (reads && asked.equals(HttpMethod.HEAD))) {
      return handler.handle(received, target);
    }
    if (post != null && asked.equals(HttpMethod.POST)) {
      return post.handle(received, target);
    }
    String allowed = reads ? "GET, HEAD" : method.name();
    return new Route.Done(Errors.methodNotAllowed(post == null ? allowed : allowed + ", POST"));
  }
}
