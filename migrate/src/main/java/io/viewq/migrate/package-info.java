/** Hands data from before level 2 to the frozen release 0.4.0. See docs/operating/upgrading.md. */
@NullMarked
package io.viewq.migrate;

import org.jspecify.annotations.NullMarked;
