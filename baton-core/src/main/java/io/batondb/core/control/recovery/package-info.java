/**
 * The operator's last resorts: a new group for a partition, and the promotion of an Offline
 * cluster.
 */
@NullMarked
package io.batondb.core.control.recovery;

import org.jspecify.annotations.NullMarked;
