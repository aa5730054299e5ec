/** Permissions, and the certificates that carry them. See docs/security.md. */
@NullMarked
package io.batondb.transport.security;

import org.jspecify.annotations.NullMarked;
