/**
 * A sequential model of one zone, which takes each answer in position order and objects to any that
 * the API rules out.
 */
@NullMarked
package io.viewq.lab.audit.model;

import org.jspecify.annotations.NullMarked;
