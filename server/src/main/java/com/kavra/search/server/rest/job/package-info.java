/** The endpoints of by-query jobs, reindexing and tasks. */
@NullMarked
package com.kavra.search.server.rest.job;

import org.jspecify.annotations.NullMarked;
