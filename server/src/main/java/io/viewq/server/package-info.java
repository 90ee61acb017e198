/** One node: threads, sockets, HTTP, admission and metrics. */
@NullMarked
package io.viewq.server;

import org.jspecify.annotations.NullMarked;
