/** Text for terminals. */
@NullMarked
package io.viewq.cli.text;

import org.jspecify.annotations.NullMarked;
