/** The commands that back a cluster up, restore it and resume it, and the files of a backup. */
@NullMarked
package io.viewq.cli.backup;

import org.jspecify.annotations.NullMarked;
