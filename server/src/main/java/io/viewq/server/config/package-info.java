/** What a cluster is made of, and the files that say so. */
@NullMarked
package io.viewq.server.config;

import org.jspecify.annotations.NullMarked;
