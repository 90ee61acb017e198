/**
 * The levels by which nodes of two releases agree on their formats. See docs/internals/levels.md.
 */
@NullMarked
package io.viewq.state.levels;

import org.jspecify.annotations.NullMarked;
