/**
 * A TCP proxy that gives loopback connections the delay, bandwidth and outages of a wide-area link.
 */
@NullMarked
package io.batondb.cli.proxy;

import org.jspecify.annotations.NullMarked;
