/** The stored form of by-query and reindex jobs. See journal/details/jobs.md. */
@NullMarked
package com.kavra.search.model.job;

import org.jspecify.annotations.NullMarked;
