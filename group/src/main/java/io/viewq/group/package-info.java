/** Virtually synchronous process groups. */
@NullMarked
package io.viewq.group;

import org.jspecify.annotations.NullMarked;
