/** The certificate authority and its command. See docs/security.md. */
@NullMarked
package io.batondb.cli.certs;

import org.jspecify.annotations.NullMarked;
