/** The entry point of {@code baton}, which selects and runs a command. */
@NullMarked
package io.batondb.cli.main;

import org.jspecify.annotations.NullMarked;
