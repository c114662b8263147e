/** Background work on leaves: flushes, merges and checksum verification. */
@NullMarked
package com.kavra.search.engine.storage.merge;

import org.jspecify.annotations.NullMarked;
