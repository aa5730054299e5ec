/** The lease, and the majorities of grantors that renew it. */
@NullMarked
package io.batondb.core.control.lease;

import org.jspecify.annotations.NullMarked;
