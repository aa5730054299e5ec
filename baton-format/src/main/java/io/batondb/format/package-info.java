/**
 * Rows as CSV and JSON text, and single values as text. Bad input throws a {@code BatonException}.
 */
@NullMarked
package io.batondb.format;

import org.jspecify.annotations.NullMarked;
