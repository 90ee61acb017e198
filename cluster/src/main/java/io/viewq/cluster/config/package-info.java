/** What a cluster is made of, and the files that say so. */
@NullMarked
package io.viewq.cluster.config;

import org.jspecify.annotations.NullMarked;
