/** Typed request and response messages between nodes. */
@NullMarked
package com.kavra.search.transport;

import org.jspecify.annotations.NullMarked;
