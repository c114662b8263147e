/** The files of a snapshot repository, and their format. */
@NullMarked
package com.kavra.search.cluster.snapshot.repository;

import org.jspecify.annotations.NullMarked;
