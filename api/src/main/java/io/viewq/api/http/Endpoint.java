package io.viewq.api.http;

import io.netty.handler.codec.http.HttpMethod;
import io.viewq.cluster.security.Gate;
import io.viewq.cluster.security.Permission;
import io.viewq.state.validation.InvalidRequestException;
import org.jspecify.annotations.Nullable;

/**
 * What one path leads to. It takes one method, and HEAD along with GET.
 *
 * @param needed what the token must allow, or null for a path that needs no token
 * @param post for a read that also takes its parameters as the body of a POST
 */
record Endpoint(
    @Nullable Permission needed, HttpMethod method, Handler handler, @Nullable Handler post) {
  Endpoint(Permission needed, HttpMethod method, Handler handler) {
    this(needed, method, handler, null);
  }

  static Endpoint withoutToken(Handler page) {
    return new Endpoint(null, HttpMethod.GET, page, null);
  }

  interface Handler {
    HttpRoute handle(Received received, Target target) throws InvalidRequestException;
  }

  void requireRightsOf(Gate gate) throws InvalidRequestException {
    if (needed != null) {
      gate.grant().require(needed);
    }
  }

  HttpRoute route(Received received, Target target) throws InvalidRequestException {
    HttpMethod asked = received.head().method();
    boolean reads = method.equals(HttpMethod.GET);
    if (asked.equals(method) || (reads && asked.equals(HttpMethod.HEAD))) {
      return handler.handle(received, target);
    }
    if (post != null && asked.equals(HttpMethod.POST)) {
      return post.handle(received, target);
    }
    String allowed = reads ? "GET, HEAD" : method.name();
    return new HttpRoute.Done(Errors.methodNotAllowed(post == null ? allowed : allowed + ", POST"));
  }
}
