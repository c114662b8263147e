/** The stored form of by-query and reindex jobs. See docs/internals/jobs.md. */
@NullMarked
package com.kavra.search.model.job;

import org.jspecify.annotations.NullMarked;
