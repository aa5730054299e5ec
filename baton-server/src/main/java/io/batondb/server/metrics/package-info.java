/** The Prometheus view of a server. docs/monitoring.md lists the metrics. */
@NullMarked
package io.batondb.server.metrics;

import org.jspecify.annotations.NullMarked;
