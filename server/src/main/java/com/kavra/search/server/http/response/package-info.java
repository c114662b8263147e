/** Renders and filters response bodies. */
@NullMarked
package com.kavra.search.server.http.response;

import org.jspecify.annotations.NullMarked;
