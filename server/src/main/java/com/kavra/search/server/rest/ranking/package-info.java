/** The endpoints of learning to rank, below {@code /_ltr}. */
@NullMarked
package com.kavra.search.server.rest.ranking;

import org.jspecify.annotations.NullMarked;
