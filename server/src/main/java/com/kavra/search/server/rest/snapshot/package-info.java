/** The {@code _snapshot} endpoints. */
@NullMarked
package com.kavra.search.server.rest.snapshot;

import org.jspecify.annotations.NullMarked;
