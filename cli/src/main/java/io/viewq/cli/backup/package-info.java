/** The commands that back a cluster up, restore it and resume it. */
@NullMarked
package io.viewq.cli.backup;

import org.jspecify.annotations.NullMarked;
