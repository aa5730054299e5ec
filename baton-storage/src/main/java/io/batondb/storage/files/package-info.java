/** File operations that the stores, the server and the local launcher share. */
@NullMarked
package io.batondb.storage.files;

import org.jspecify.annotations.NullMarked;
