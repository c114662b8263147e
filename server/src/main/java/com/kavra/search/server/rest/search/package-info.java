/** The {@code _search}, {@code _count} and {@code _msearch} endpoints. */
@NullMarked
package com.kavra.search.server.rest.search;

import org.jspecify.annotations.NullMarked;
