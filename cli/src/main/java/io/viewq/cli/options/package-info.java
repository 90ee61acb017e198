/** The options that many commands share. */
@NullMarked
package io.viewq.cli.options;

import org.jspecify.annotations.NullMarked;
