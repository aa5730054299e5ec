/** Which servers a driver is shown, and how it is moved off one that stops. */
@NullMarked
package io.batondb.cql.discovery;

import org.jspecify.annotations.NullMarked;
