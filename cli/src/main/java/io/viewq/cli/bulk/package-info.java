/** {@code viewq import} and its options. */
@NullMarked
package io.viewq.cli.bulk;

import org.jspecify.annotations.NullMarked;
