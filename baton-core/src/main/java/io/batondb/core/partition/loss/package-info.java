/**
 * The writes that a forced failover has lost: their export to the Active, and their removal from
 * the old cluster.
 */
@NullMarked
package io.batondb.core.partition.loss;

import org.jspecify.annotations.NullMarked;
