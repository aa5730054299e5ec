/** The commands that show and change a pair's roles and tables. */
@NullMarked
package io.batondb.cli.admin;

import org.jspecify.annotations.NullMarked;
