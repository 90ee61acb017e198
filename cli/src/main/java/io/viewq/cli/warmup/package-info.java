/** Makes the JVM's ahead-of-time cache for nodes. The launcher finds it, and keeps it. */
@NullMarked
package io.viewq.cli.warmup;

import org.jspecify.annotations.NullMarked;
