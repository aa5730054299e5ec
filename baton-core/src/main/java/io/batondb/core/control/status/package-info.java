/** The evaluation behind the status, the health checks, the metrics and the console. */
@NullMarked
package io.batondb.core.control.status;

import org.jspecify.annotations.NullMarked;
