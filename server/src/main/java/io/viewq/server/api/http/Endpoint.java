package io.viewq.server.api.http;

import io.netty.handler.codec.http.HttpMethod;
import io.viewq.dispatch.validation.InvalidRequestException;

/** What one path leads to. Each takes one method, and HEAD along with GET. */
record Endpoint(HttpMethod method, Handler handler) {
  interface Handler {
    Route handle(Received received, Target target) throws InvalidRequestException;
  }

  Route route(Received received, Target target) throws InvalidRequestException {
    HttpMethod asked = received.head().method();
    boolean reads = method.equals(HttpMethod.GET);
    if (asked.equals(method) || (reads && asked.equals(HttpMethod.HEAD))) {
      return handler.handle(received, target);
    }
    return new Route.Done(Errors.methodNotAllowed(reads ? "GET, HEAD" : method.name()));
  }
}
