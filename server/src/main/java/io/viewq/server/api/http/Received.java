package io.viewq.server.api.http;

import io.netty.handler.codec.http.HttpRequest;

/** A whole HTTP request. */
record Received(HttpRequest head, byte[] body) {}
