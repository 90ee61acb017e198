/** The commands that read and change one zone's tasks. */
@NullMarked
package io.viewq.cli.zone;

import org.jspecify.annotations.NullMarked;
