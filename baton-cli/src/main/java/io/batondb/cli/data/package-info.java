/** The commands that read and write rows. */
@NullMarked
package io.batondb.cli.data;

import org.jspecify.annotations.NullMarked;
