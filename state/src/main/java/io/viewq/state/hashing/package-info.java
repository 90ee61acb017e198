/** Hashes of what a command or a payload means. They are stored, so they can never change. */
@NullMarked
package io.viewq.state.hashing;

import org.jspecify.annotations.NullMarked;
