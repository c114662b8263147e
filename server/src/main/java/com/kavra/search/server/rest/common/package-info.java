/** URL parameters and response fragments that several endpoints share. */
@NullMarked
package com.kavra.search.server.rest.common;

import org.jspecify.annotations.NullMarked;
