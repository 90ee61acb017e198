/** The viewq command. */
@NullMarked
package io.viewq.cli;

import org.jspecify.annotations.NullMarked;
