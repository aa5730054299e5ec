/** Runs the production servers, clients, loaders and inbound links on one thread from a seed. */
@NullMarked
package io.batondb.verification.simulation;

import org.jspecify.annotations.NullMarked;
