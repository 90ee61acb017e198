/** What is left of the formats from before level 2: enough to know them, and to read old rows. */
@NullMarked
package io.viewq.state.former;

import org.jspecify.annotations.NullMarked;
