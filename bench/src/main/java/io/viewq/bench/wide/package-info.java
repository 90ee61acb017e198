/** Times every verb through every interface on unusual shapes, and bulk loads. */
@NullMarked
package io.viewq.bench.wide;

import org.jspecify.annotations.NullMarked;
