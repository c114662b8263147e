/** Storage for snapshot repositories: a shared directory or an S3 bucket. */
@NullMarked
package com.kavra.search.cluster.snapshot.store;

import org.jspecify.annotations.NullMarked;
