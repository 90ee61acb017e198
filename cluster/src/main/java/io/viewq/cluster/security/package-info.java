/** Certificates and tokens: how they are made, and what they prove and allow. */
@NullMarked
package io.viewq.cluster.security;

import org.jspecify.annotations.NullMarked;
