/** The write-ahead log that all Raft groups of a server share. See docs/formats/log.md. */
@NullMarked
package io.batondb.storage.log;

import org.jspecify.annotations.NullMarked;
