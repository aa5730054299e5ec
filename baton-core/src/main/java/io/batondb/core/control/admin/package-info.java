/** Requests that change the catalog and the load records, or that ask for the pair's state. */
@NullMarked
package io.batondb.core.control.admin;

import org.jspecify.annotations.NullMarked;
