/** Types that every part of BatonDB shares: errors, limits and receipts. */
@NullMarked
package io.batondb.protocol;

import org.jspecify.annotations.NullMarked;
