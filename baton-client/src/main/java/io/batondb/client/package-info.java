/** The Java client library. Applications use {@link io.batondb.client.BatonClient}. */
@NullMarked
package io.batondb.client;

import org.jspecify.annotations.NullMarked;
