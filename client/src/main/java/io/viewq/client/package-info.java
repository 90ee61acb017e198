/**
 * The Java client's public API; start at {@link io.viewq.client.ViewqClient}. Requests and results
 * are the immutable messages of {@code io.viewq.protocol.wire}. The subpackages are internal.
 */
@NullMarked
package io.viewq.client;

import org.jspecify.annotations.NullMarked;
