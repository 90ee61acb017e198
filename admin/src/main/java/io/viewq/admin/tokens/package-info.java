/** The operator's record of tokens, and the revocations that are made from it. */
@NullMarked
package io.viewq.admin.tokens;

import org.jspecify.annotations.NullMarked;
