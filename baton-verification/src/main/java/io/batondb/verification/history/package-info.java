/** A record of what writers and readers sent and received, and its check against the guarantees. */
@NullMarked
package io.batondb.verification.history;

import org.jspecify.annotations.NullMarked;
