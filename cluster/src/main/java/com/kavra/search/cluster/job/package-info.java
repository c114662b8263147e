/** Runs by-query and reindex jobs, and resumes those of lost nodes. See docs/internals/jobs.md. */
@NullMarked
package com.kavra.search.cluster.job;

import org.jspecify.annotations.NullMarked;
