/**
 * The HTTP API: a gateway that reaches its own cluster through a pinned router, like any other
 * client.
 */
@NullMarked
package io.batondb.server.http;

import org.jspecify.annotations.NullMarked;
