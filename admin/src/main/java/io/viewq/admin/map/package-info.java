/** The cluster's map, as an operator sees it and keeps it. */
@NullMarked
package io.viewq.admin.map;

import org.jspecify.annotations.NullMarked;
