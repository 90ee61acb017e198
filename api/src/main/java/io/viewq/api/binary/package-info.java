/** The native protocol's frames. */
@NullMarked
package io.viewq.api.binary;

import org.jspecify.annotations.NullMarked;
