/** Decides by its head whether an overloaded node accepts a request. */
@NullMarked
package com.kavra.search.server.http.admission;

import org.jspecify.annotations.NullMarked;
