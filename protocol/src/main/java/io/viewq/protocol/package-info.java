/** Client-facing commands, results and their encoding. */
@NullMarked
package io.viewq.protocol;

import org.jspecify.annotations.NullMarked;
