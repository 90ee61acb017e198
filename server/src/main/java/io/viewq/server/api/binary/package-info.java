/** The native protocol's frames. */
@NullMarked
package io.viewq.server.api.binary;

import org.jspecify.annotations.NullMarked;
