/** The HTTP API: JSON mapped onto the native protocol's messages, and the node's own pages. */
@NullMarked
package io.viewq.api.http;

import org.jspecify.annotations.NullMarked;
