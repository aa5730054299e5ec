/**
 * The bulk loader: the {@code load} and {@code loads} commands, and {@link
 * io.batondb.cli.load.Loader} for other commands.
 */
@NullMarked
package io.batondb.cli.load;

import org.jspecify.annotations.NullMarked;
