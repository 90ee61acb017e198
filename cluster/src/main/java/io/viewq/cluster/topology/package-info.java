/**
 * The cluster's map, and the rules by which it changes. All of it is pure: values in, values out.
 */
@NullMarked
package io.viewq.cluster.topology;

import org.jspecify.annotations.NullMarked;
